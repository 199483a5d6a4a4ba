package io.snaproll.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.snaproll.schema.QuerySyntax.Output;
import io.snaproll.schema.Relation.Aggregate;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import io.snaproll.schema.syntax.Expression.NumberLiteral;
import io.snaproll.schema.syntax.Expression.Slot;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Binds the clauses of one SELECT to the rows of its FROM. One thread uses it, once. */
final class SelectBinder {
  private final Relation input;
  private final Namespace names;
  private final TermCompiler terms;
  private final TermCompiler.Row row;

  /** The SELECT list without stars. Each output has a name, which is empty if it is unknown. */
  private final List<Expression> outputs = new ArrayList<>();

  private final List<String> outputNames = new ArrayList<>();
  private final List<Expression> keys = new ArrayList<>();
  private final List<Expression> aggregates = new ArrayList<>();

  SelectBinder(Relation input, Namespace names, TermCompiler terms) {
    this.input = input;
    this.names = names;
    this.terms = terms;
    row = terms.openRow(input.fields());
  }

  static Relation.Select selectAll(Relation relation) {
    List<Field> fields = relation.fields();
    return new Relation.Select(
        relation,
        TermCompiler.TRUE,
        IntStream.range(0, fields.size()).mapToObj(i -> Term.ofColumn(fields, i)).toList());
  }

  static Relation removeDuplicates(Relation relation) {
    return new Relation.Group(relation, selectAll(relation).values(), List.of());
  }

  Relation bindSelect(QuerySyntax.Select select) {
    select.outputs().forEach(this::addOutput);
    Term filter = row.compileCondition(names.resolveNames(select.filter()));
    boolean isGrouped =
        !select.groups().isEmpty()
            || select.having() != null
            || outputs.stream().anyMatch(output -> output.contains(Expressions::isAggregate));
    Relation relation =
        isGrouped
            ? bindGroups(select, filter)
            : new Relation.Select(input, filter, compileOutputs(row, outputs));
    return select.isDistinct() ? removeDuplicates(relation) : relation;
  }

  private void addOutput(Output output) {
    if (output.expression() instanceof Name star && star.name() == null) {
      for (Namespace.Entry entry : names.findEntries(star)) {
        outputs.add(entry.value());
        outputNames.add(entry.name());
      }
      DdlLimits.checkOutputCount(outputs.size());
    } else {
      outputs.add(names.resolveNames(output.expression()));
      outputNames.add(
          requireNonNullElse(
              output.alias(),
              output.expression() instanceof Name name ? names.getEntry(name).name() : ""));
    }
  }

  private List<Term> compileOutputs(TermCompiler.Row source, List<Expression> values) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> source.compileValue(values.get(i)).withName(outputNames.get(i)))
        .toList();
  }

  private Relation bindGroups(QuerySyntax.Select select, Term filter) {
    select.groups().forEach(group -> Expressions.addIfAbsent(keys, resolveGroup(group)));
    List<Expression> values =
        outputs.stream()
            .map(output -> keys.contains(output) ? toKeySlot(output) : replaceInputs(output))
            .toList();
    Expression having =
        replaceInputs(names.resolveNames(requireNonNullElse(select.having(), Expressions.TRUE)));
    Relation group =
        new Relation.Group(
            filter.expression().equals(Expressions.TRUE)
                ? input
                : new Relation.Select(input, filter, selectAll(input).values()),
            keys.stream().map(row::compileValue).toList(),
            aggregates.stream().map(call -> bindAggregate((Call) call)).toList());
    TermCompiler.Row groupRow = terms.openRow(group.fields());
    return new Relation.Select(
        group, groupRow.compileCondition(having), compileOutputs(groupRow, values));
  }

  /** Resolves an ordinal or an alias. As in SQL, a column hides an alias of the same name. */
  private Expression resolveGroup(Expression group) {
    if (group instanceof NumberLiteral(String text) && !text.contains(".")) {
      Integer ordinal = Ints.tryParse(text);
      if (ordinal == null || ordinal < 1 || ordinal > outputs.size()) {
        throw new SchemaException("GROUP BY " + text + " is outside the SELECT list");
      }
      return outputs.get(ordinal - 1);
    }
    if (group instanceof Name name
        && name.qualifier() == null
        && names.findEntries(name).isEmpty()) {
      int index = Iterables.indexOf(outputNames, alias -> alias.equalsIgnoreCase(name.name()));
      if (index >= 0) {
        return outputs.get(index);
      }
    }
    return names.resolveNames(group);
  }

  /** Rewrites an expression over the input's row as one over the group's. */
  private Expression replaceInputs(Expression expression) {
    return expression.replace(
        node -> {
          if (Expressions.isAggregate(node)) {
            return new Slot(keys.size() + Expressions.addIfAbsent(aggregates, node));
          }
          if (keys.contains(node) && !Expressions.isConstant(node)) {
            return toKeySlot(node);
          }
          if (node instanceof Slot(int index)) {
            throw new SchemaException(
                "column %s is missing from GROUP BY".formatted(input.fields().get(index).name()));
          }
          return null;
        });
  }

  private Slot toKeySlot(Expression key) {
    return new Slot(keys.indexOf(key));
  }

  private Aggregate bindAggregate(Call node) {
    boolean isFiltered = node.operator() == Operator.FILTER;
    if (isFiltered && !Expressions.isAggregate(node.getOperand(0))) {
      throw new SchemaException("FILTER needs an aggregate, in " + node.getSource());
    }
    Call call = isFiltered ? (Call) node.getOperand(0) : node;
    Aggregate.Function function = Aggregate.Function.valueOf(call.operator().name());
    Expression value = call.operands().isEmpty() ? Expressions.TRUE : call.getOperand(0);
    if (isFiltered) {
      value =
          new Call(
              Operator.CASE,
              List.of(node.getOperand(1), value, new NullLiteral()),
              node.getSource());
    }
    return terms.createAggregate(
        function, row.compileValue(value), keys.isEmpty(), node.getSource().toString());
  }
}
