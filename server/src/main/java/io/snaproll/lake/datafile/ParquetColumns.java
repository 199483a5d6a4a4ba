package io.snaproll.lake.datafile;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static dev.hardwood.metadata.RepetitionType.REQUIRED;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.LogicalType.TimeUnit;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.FileSchema;
import io.snaproll.schema.ColumnType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the schema of a flat Parquet file, with the field ids and the physical types that Appendix
 * A of Iceberg's specification requires. One thread uses it.
 */
final class ParquetColumns {
  private static final int MAX_INT32_PRECISION = 9;

  private final FileSchema.Builder builder;
  private final List<Integer> fieldIds = new ArrayList<>();

  ParquetColumns(String tableName) {
    builder = FileSchema.builder(tableName);
  }

  void addColumn(String name, ColumnType type, boolean isRequired, int fieldId) {
    builder.addColumn(
        name, getPhysicalType(type), isRequired ? REQUIRED : OPTIONAL, getLogicalType(type));
    fieldIds.add(fieldId);
  }

  /** Returns the root and then the columns. Hardwood's builder takes no field ids. */
  List<SchemaElement> listElements() {
    List<SchemaElement> elements = new ArrayList<>(builder.build().toSchemaElements());
    for (int i = 1; i < elements.size(); i++) {
      SchemaElement column = elements.get(i);
      elements.set(
          i,
          new SchemaElement(
              column.name(),
              column.type(),
              column.typeLength(),
              column.repetitionType(),
              column.numChildren(),
              column.convertedType(),
              column.scale(),
              column.precision(),
              fieldIds.get(i - 1),
              column.logicalType()));
    }
    return elements;
  }

  private static PhysicalType getPhysicalType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> PhysicalType.BOOLEAN;
      case SMALLINT, INTEGER, DATE -> PhysicalType.INT32;
      case DECIMAL ->
          type.precision() <= MAX_INT32_PRECISION ? PhysicalType.INT32 : PhysicalType.INT64;
      case BIGINT, TIMESTAMPTZ, TIMESTAMP -> PhysicalType.INT64;
      case VARCHAR -> PhysicalType.BYTE_ARRAY;
    };
  }

  private static @Nullable LogicalType getLogicalType(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN, INTEGER, BIGINT -> null;
      case SMALLINT -> LogicalType.intType(Short.SIZE, true);
      case DECIMAL -> LogicalType.decimal(type.precision(), type.scale());
      case DATE -> LogicalType.date();
      case TIMESTAMPTZ -> LogicalType.timestamp(true, TimeUnit.MICROS);
      case TIMESTAMP -> LogicalType.timestamp(false, TimeUnit.MICROS);
      case VARCHAR -> LogicalType.string();
    };
  }
}
