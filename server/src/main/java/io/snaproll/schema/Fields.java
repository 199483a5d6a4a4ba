package io.snaproll.schema;

import io.snaproll.schema.ViewPlan.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Derives the descriptions of columns. */
final class Fields {
  private Fields() {}

  static List<Field> describeTable(Table table) {
    return describeColumns(table.columns(), table.constraints().textTypes());
  }

  static List<Field> describeColumns(List<Column> columns, List<TextType> textTypes) {
    List<Field> fields = new ArrayList<>();
    for (Column column : columns) {
      TextType textType = textTypes.get(fields.size());
      fields.add(new Field(column.name(), column.type(), column.nullable(), textType, 1));
    }
    return List.copyOf(fields);
  }

  static Field withName(Field field, String name) {
    return new Field(name, field.type(), field.nullable(), field.textType(), field.bucketWidth());
  }

  static Field withNullable(Field field, boolean nullable) {
    return new Field(field.name(), field.type(), nullable, field.textType(), field.bucketWidth());
  }

  /** Returns the columns of one side of a join, which are nullable if it pads that side. */
  static Stream<Field> streamPadded(List<Field> fields, boolean isPadded) {
    return fields.stream().map(field -> withNullable(field, isPadded || field.nullable()));
  }
}
