package io.snaproll.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.jspecify.annotations.Nullable;

/**
 * The current value of one column of an {@link EventCursor}, as it is stored: text as UTF-8, and
 * anything else as a {@code long}. So no calendar or time zone setting of Spark can change it.
 */
@SuppressWarnings("NullAway.Init")
final class ColumnCursor {
  private final int index;
  private ColumnReader reader;
  private PrimitiveTypeName type;
  private int presentLevel;
  private boolean isPresent;
  private long number;
  private Binary text;

  ColumnCursor(int index) {
    this.index = index;
  }

  int getIndex() {
    return index;
  }

  /** {@code value} is a String, a Long or null. */
  void setConstant(@Nullable Object value) {
    isPresent = value != null;
    if (value instanceof String string) {
      type = PrimitiveTypeName.BINARY;
      text = Binary.fromConstantByteArray(string.getBytes(UTF_8));
    } else if (value instanceof Long constant) {
      number = constant;
    }
  }

  void openChunk(ColumnDescriptor descriptor, PageReadStore pages) {
    reader =
        new ColumnReaderImpl(
            descriptor, pages.getPageReader(descriptor), new PrimitiveConverter() {}, null);
    type = descriptor.getPrimitiveType().getPrimitiveTypeName();
    presentLevel = descriptor.getMaxDefinitionLevel();
  }

  void readValue() {
    isPresent = reader.getCurrentDefinitionLevel() == presentLevel;
    if (isPresent) {
      switch (type) {
        case INT64 -> number = reader.getLong();
        case INT32 -> number = reader.getInteger();
        case BOOLEAN -> number = reader.getBoolean() ? 1 : 0;
        default -> text = reader.getBinary();
      }
    }
    reader.consume();
  }

  boolean isText() {
    return type == PrimitiveTypeName.BINARY;
  }

  long getNumber() {
    return number;
  }

  byte[] getText() {
    return text.getBytesUnsafe();
  }

  @Nullable Object copyValue() {
    if (!isPresent) {
      return null;
    }
    return isText() ? getText() : Long.valueOf(number);
  }
}
