package io.snaproll.lake.iceberg;

import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The columns of a packed event file in Iceberg's terms. The added columns come first, so that
 * every field keeps its id when the table gains a column.
 */
final class IcebergSchema {
  static final int SNAPSHOT_FIELD_ID = 1;

  /** Iceberg reserves {@code _deleted}, the column's name in the files, for a column of its own. */
  private static final NestedField DELETE_FIELD =
      NestedField.optional(3, "_is_delete", Types.BooleanType.get());

  private IcebergSchema() {}

  static Schema convertTable(Table table) {
    List<NestedField> fields = new ArrayList<>();
    fields.add(NestedField.optional(SNAPSHOT_FIELD_ID, "_snapshot_id", Types.LongType.get()));
    fields.add(NestedField.optional(2, "_ordinal", Types.LongType.get()));
    fields.add(DELETE_FIELD);
    for (Column column : table.columns()) {
      fields.add(
          NestedField.optional(fields.size() + 1, column.name(), convertType(column.type())));
    }
    return new Schema(fields);
  }

  /** The files have no field ids, so a reader finds their columns by these names. */
  static NameMapping mapNames(Schema schema) {
    return NameMapping.of(
        schema.columns().stream()
            .map(
                field ->
                    MappedField.of(
                        field.fieldId(), field.equals(DELETE_FIELD) ? "_deleted" : field.name()))
            .toList());
  }

  private static Type convertType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> Types.BooleanType.get();
      case SMALLINT, INTEGER -> Types.IntegerType.get();
      case BIGINT -> Types.LongType.get();
      case DECIMAL -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case VARCHAR -> Types.StringType.get();
    };
  }
}
