package io.snaproll.lake.iceberg;

import io.snaproll.lake.datafile.FieldIds;
import io.snaproll.lake.datafile.RowFileWriter;
import io.snaproll.schema.Column;
import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Table;
import io.snaproll.schema.View;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** The columns of packed event files and of current rows in Iceberg's terms. */
final class IcebergSchema {
  /** Iceberg reserves {@code _deleted}, the column's name in the files, for a column of its own. */
  private static final NestedField DELETE_FIELD =
      NestedField.optional(FieldIds.DELETED, "_is_delete", Types.BooleanType.get());

  private IcebergSchema() {}

  static Schema convertTable(Table table) {
    List<NestedField> fields = new ArrayList<>();
    fields.add(NestedField.optional(FieldIds.SNAPSHOT_ID, "_snapshot_id", Types.LongType.get()));
    fields.add(NestedField.optional(FieldIds.ORDINAL, "_ordinal", Types.LongType.get()));
    fields.add(DELETE_FIELD);
    for (int i : table.listVisibleColumnIndexes()) {
      Column column = table.columns().get(i);
      fields.add(
          NestedField.optional(FieldIds.ofColumn(i), column.name(), convertType(column.type())));
    }
    return new Schema(fields);
  }

  static Schema convertRows(View rows) {
    List<NestedField> fields = new ArrayList<>();
    Set<Integer> keyIds = new HashSet<>();
    for (RowFileWriter.Field field : RowFileWriter.listFields(rows)) {
      String name = field.column().name();
      Type type = convertType(field.column().type());
      fields.add(
          field.isRequired()
              ? NestedField.required(field.id(), name, type)
              : NestedField.optional(field.id(), name, type));
      if (field.isKey()) {
        keyIds.add(field.id());
      }
    }
    return new Schema(fields, keyIds);
  }

  /** Files of releases 1 to 3 have no field ids, so a reader finds their columns by these names. */
  static NameMapping mapNames(Table table) {
    List<MappedField> fields = new ArrayList<>();
    fields.add(MappedField.of(FieldIds.SNAPSHOT_ID, "_snapshot_id"));
    fields.add(MappedField.of(FieldIds.ORDINAL, "_ordinal"));
    fields.add(MappedField.of(FieldIds.DELETED, "_deleted"));
    for (int i = 0; i < table.columns().size(); i++) {
      fields.add(MappedField.of(FieldIds.ofColumn(i), table.getDetails(i).origin().storedName()));
    }
    return NameMapping.of(fields);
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
