package io.snaproll.schema;

import com.google.common.collect.Lists;
import io.snaproll.schema.Relation.Term;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.syntax.Expression.NullLiteral;
import java.util.ArrayList;
import java.util.List;

/** Converts each column of a UNION's inputs to the type that holds them all. */
final class UnionTypes {
  private UnionTypes() {}

  static Relation createUnion(List<Relation> inputs, TermCompiler terms) {
    int columnCount = inputs.getFirst().fields().size();
    if (inputs.stream().anyMatch(input -> input.fields().size() != columnCount)) {
      throw new SchemaException("the queries of a UNION must have the same number of columns");
    }
    List<Relation.Select> selects = inputs.stream().map(UnionTypes::toSelect).toList();
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < columnCount; i++) {
      int columnIndex = i;
      fields.add(
          combineColumns(
              selects.stream().map(select -> select.values().get(columnIndex)).toList()));
    }
    return new Relation.Union(
        selects.stream().map(select -> convertColumns(select, fields, terms)).toList(),
        List.copyOf(fields));
  }

  private static Relation.Select toSelect(Relation relation) {
    return relation instanceof Relation.Select select ? select : SelectBinder.selectAll(relation);
  }

  private static Field combineColumns(List<Term> values) {
    String name = values.getFirst().field().name();
    List<Term> typedValues =
        values.stream().filter(value -> !TermCompiler.isNull(value.expression())).toList();
    List<Field> fields = Term.listFields(typedValues.isEmpty() ? values : typedValues);
    Field first = fields.getFirst();
    if (fields.stream().anyMatch(field -> field.textType().isChar() != first.textType().isChar())) {
      throw new SchemaException(
          "column %s of a UNION mixes CHAR(n) with other text, which is not supported"
              .formatted(name));
    }
    ColumnType type;
    try {
      type = TypeRules.findCommonColumnType(Lists.transform(fields, Field::type));
    } catch (SchemaException e) {
      throw new SchemaException("column %s of a UNION: %s".formatted(name, e.getMessage()));
    }
    return new Field(
        name,
        type,
        values.stream().anyMatch(value -> value.field().nullable()),
        fields.stream().allMatch(field -> field.textType().equals(first.textType()))
            ? first.textType()
            : new TextType(first.textType().kind(), 0),
        fields.stream().mapToLong(Field::bucketWidth).min().orElseThrow());
  }

  private static Relation convertColumns(
      Relation.Select select, List<Field> fields, TermCompiler terms) {
    TermCompiler.Row row = terms.openRow(select.input().fields());
    List<Term> values = new ArrayList<>();
    for (Term value : select.values()) {
      Field field = fields.get(values.size());
      values.add(
          value.field().type().equals(field.type())
              ? value
              : row.compileValue(
                      Expressions.createCast(
                          TermCompiler.isNull(value.expression())
                              ? new NullLiteral()
                              : value.expression(),
                          field.type()))
                  .withName(field.name()));
    }
    return new Relation.Select(select.input(), select.filter(), List.copyOf(values));
  }
}
