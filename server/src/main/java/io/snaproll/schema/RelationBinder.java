package io.snaproll.schema;

import com.google.common.base.Ascii;
import io.snaproll.schema.QuerySyntax.Alias;
import io.snaproll.schema.QuerySyntax.JoinKind;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.syntax.Expression;
import io.snaproll.schema.syntax.Expression.Call;
import io.snaproll.schema.syntax.Expression.Name;
import io.snaproll.schema.syntax.Operator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the names and checks the types of a view's query: its WITH, UNION and FROM here, and the
 * other clauses in {@link SelectBinder}. One thread uses it, for one view.
 */
final class RelationBinder {
  /** The tables and views that are defined before the view. */
  interface Catalog {
    @Nullable Table findTable(String name);

    @Nullable ViewDeclaration findView(String name);
  }

  private record Rows(Relation relation, Namespace names) {}

  private static final String USING_PREFIX = "USING (";

  final TermCompiler terms;
  final NameBindings bindings = new NameBindings();
  private final Catalog catalog;
  private final Map<String, ViewDeclaration> parentsByName = new LinkedHashMap<>();

  /** The definitions of WITH that are in scope, by name in lower case. */
  private Map<String, Relation> definitions = Map.of();

  private RelationBinder(Catalog catalog, TermCompiler terms) {
    this.catalog = catalog;
    this.terms = terms;
  }

  static ViewDeclaration bindView(
      String name, ViewStatement statement, Catalog catalog, TermCompiler terms) {
    RelationBinder binder = new RelationBinder(catalog, terms);
    Relation relation = binder.bindQuery(statement.query());
    List<ViewDeclaration> parents = List.copyOf(binder.parentsByName.values());
    return new ViewDeclaration(
        name,
        statement.header().sql(),
        statement.header().options(),
        relation,
        terms.isPortable() && parents.stream().allMatch(ViewDeclaration::isPortable),
        parents,
        Stream.concat(
                terms.getFormerRules().stream(),
                parents.stream().flatMap(parent -> parent.formerRules().stream()))
            .distinct()
            .toList());
  }

  /** Returns whether {@code condition} is the equality of a column of USING. */
  static boolean isUsingCondition(Expression condition) {
    return condition.isCallOf(Operator.EQUAL)
        && condition.getSource().toString().startsWith(USING_PREFIX);
  }

  static NameBindings findNameBindings(QuerySyntax query, Catalog catalog, TermCompiler terms) {
    RelationBinder binder = new RelationBinder(catalog, terms);
    var _ = binder.bindQuery(query);
    return binder.bindings;
  }

  /** Only the WHERE of a plain SELECT may name the columns of {@code outer}. */
  SubqueryBinder.Subquery bindSubquery(QuerySyntax query, SubqueryBinder outer) {
    return switch (query) {
      case QuerySyntax.With with -> bindWith(with, body -> bindSubquery(body, outer));
      case QuerySyntax.Union _ -> new SubqueryBinder.Subquery(bindQuery(query), List.of(), null);
      case QuerySyntax.Select select -> openSelect(select).bindSubquery(outer);
    };
  }

  private Relation bindQuery(QuerySyntax query) {
    return DdlLimits.checkRelation(
        switch (query) {
          case QuerySyntax.With with -> bindWith(with, this::bindQuery);
          case QuerySyntax.Union union -> bindUnion(union);
          case QuerySyntax.Select select -> openSelect(select).bindSelect();
        });
  }

  /** Binds a query whose columns an enclosing one may name. */
  private Relation bindNamedQuery(QuerySyntax query) {
    if (query.hasUnnamedCall()) {
      terms.markUnportable(); // DuckDB names such an output by its text.
    }
    return bindQuery(query);
  }

  private SelectBinder openSelect(QuerySyntax.Select select) {
    Rows rows = bindFrom(select.from());
    return new SelectBinder(select, rows.relation(), rows.names(), this);
  }

  private <T> T bindWith(QuerySyntax.With with, Function<QuerySyntax, T> bodyBinder) {
    DdlReader.requireDistinct(with.definitions().stream().map(item -> item.alias().name()));
    Map<String, Relation> outerDefinitions = definitions;
    definitions = new HashMap<>(outerDefinitions);
    for (QuerySyntax.Subquery definition : with.definitions()) {
      Relation relation = bindNamedQuery(definition.query());
      List<String> names = listColumnNames(relation, definition.alias());
      List<Field> fields = relation.fields();
      List<Term> values =
          IntStream.range(0, names.size())
              .mapToObj(i -> Term.ofColumn(fields, i).withName(names.get(i)))
              .toList();
      definitions.put(
          Ascii.toLowerCase(definition.alias().name()),
          new Relation.Select(relation, TermCompiler.TRUE, values));
    }
    T body = bodyBinder.apply(with.body());
    definitions = outerDefinitions;
    return body;
  }

  private Relation bindUnion(QuerySyntax.Union union) {
    List<Relation> inputs = union.inputs().stream().map(this::bindQuery).toList();
    inputs.forEach(input -> bindings.addPositions("UNION", listFieldNames(input)));
    Relation relation = UnionTypes.createUnion(inputs, terms);
    return union.isDistinct() ? SelectBinder.removeDuplicates(relation) : relation;
  }

  private Rows bindFrom(QuerySyntax.From from) {
    return switch (from) {
      case QuerySyntax.Reference(String name, Alias alias) -> nameRows(resolveName(name), alias);
      case QuerySyntax.Subquery(QuerySyntax query, Alias alias) ->
          nameRows(bindNamedQuery(query), alias);
      case QuerySyntax.Join join -> bindJoin(join);
    };
  }

  private Relation resolveName(String name) {
    String key = Ascii.toLowerCase(name);
    Relation definition = definitions.get(key);
    if (definition != null) {
      return definition;
    }
    Table table = catalog.findTable(name);
    if (table != null) {
      return new Relation.TableRows(table, Fields.describeTable(table));
    }
    ViewDeclaration parent = parentsByName.computeIfAbsent(key, catalog::findView);
    if (parent == null) {
      throw new SchemaException("table or view %s is not defined before the view".formatted(name));
    }
    return parent.relation();
  }

  private Rows nameRows(Relation relation, Alias alias) {
    return new Rows(relation, Namespace.create(alias.name(), listColumnNames(relation, alias)));
  }

  private static List<String> listFieldNames(Relation relation) {
    return relation.fields().stream().map(Field::name).toList();
  }

  private List<String> listColumnNames(Relation relation, Alias alias) {
    List<String> names = listFieldNames(relation);
    List<String> visibleNames =
        names.stream().filter(name -> !ColumnDetails.isDroppedName(name)).toList();
    if (alias.columnNames().size() > visibleNames.size()) {
      throw new SchemaException(
          "%s has %d columns, but %d names"
              .formatted(alias.name(), visibleNames.size(), alias.columnNames().size()));
    }
    bindings.addPositions(
        "the column list of " + alias.name(), visibleNames.subList(0, alias.columnNames().size()));
    Iterator<String> aliases = alias.columnNames().iterator();
    return names.stream()
        .map(
            name -> aliases.hasNext() && !ColumnDetails.isDroppedName(name) ? aliases.next() : name)
        .toList();
  }

  private Rows bindJoin(QuerySyntax.Join join) {
    Rows left = bindFrom(join.left());
    Rows right = bindFrom(join.right());
    boolean isSwapped = join.kind() == JoinKind.RIGHT;
    Relation first = (isSwapped ? right : left).relation();
    Relation second = (isSwapped ? left : right).relation();
    Namespace leftNames = left.names().shiftSlots(isSwapped ? first.fields().size() : 0);
    Namespace rightNames = right.names().shiftSlots(isSwapped ? 0 : first.fields().size());
    TermCompiler.Row row = terms.openRow(Expressions.concat(first.fields(), second.fields()));
    List<Expression> conditions = new ArrayList<>();
    List<Namespace.Entry> usingEntries = new ArrayList<>();
    DdlReader.requireDistinct(join.usingNames().stream());
    for (String name : join.usingNames()) {
      Namespace.Entry leftEntry = leftNames.getEntry(new Name(null, name));
      List<Expression> pair =
          List.of(leftEntry.value(), rightNames.getEntry(new Name(null, name)).value());
      conditions.add(new Call(Operator.EQUAL, pair, USING_PREFIX + name + ")"));
      usingEntries.add(
          new Namespace.Entry("", leftEntry.name(), mergeColumns(join, name, pair, row), false));
    }
    if (SubqueryBinder.hasSubquery(join.condition())) {
      throw new SchemaException("a subquery in ON is not supported; put it in WHERE or FROM");
    }
    Namespace names = leftNames.join(rightNames, usingEntries);
    conditions.addAll(Expressions.splitConditions(names.resolveNames(join.condition())));
    Term condition = row.compileCondition(Expressions.combineConditions(conditions));
    JoinType type = isSwapped ? JoinType.LEFT : JoinType.valueOf(join.kind().name());
    return new Rows(
        DdlLimits.checkRelation(new Relation.Join(type, first, second, condition)), names);
  }

  /** Returns the value of a column of USING, from the left and the right column. */
  private static Expression mergeColumns(
      QuerySyntax.Join join, String name, List<Expression> pair, TermCompiler.Row row) {
    Field left = row.compileValue(pair.getFirst()).field();
    Field right = row.compileValue(pair.getLast()).field();
    if (!(left.type().equals(right.type()) || (left.type().isInteger() && right.type().isInteger()))
        || left.textType().isChar() != right.textType().isChar()) {
      throw new SchemaException(
          "the columns of USING (%s) have different types; use ON".formatted(name));
    }
    return switch (join.kind()) {
      case INNER, LEFT -> pair.getFirst();
      case RIGHT -> pair.getLast();
      case FULL -> new Call(Operator.COALESCE, pair, name);
    };
  }
}
