package io.snaproll.client;

import java.sql.Date;
import java.sql.Timestamp;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.databind.ser.std.ToStringSerializerBase;

/** The API's JSON: names in snake case, and numbers that never pass through floating point. */
final class Json {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(new SnakeCase())
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN)
          // A repeated write must have the same bytes, and a map's order can differ between JVMs.
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          // Jackson writes both as an instant in milliseconds, whose date in UTC may be another.
          .addModule(
              new SimpleModule()
                  .addSerializer(Timestamp.class, new TimestampSerializer())
                  .addSerializer(Date.class, ToStringSerializer.instance))
          .build();

  /** Jackson's strategy would turn the field {@code _deleted} into a column. */
  private static final class SnakeCase extends PropertyNamingStrategies.SnakeCaseStrategy {
    @Override
    public String translate(String name) {
      return name.equals("_deleted") || name.equals("_table") ? name : super.translate(name);
    }
  }

  private static final class TimestampSerializer extends ToStringSerializerBase {
    TimestampSerializer() {
      super(Timestamp.class);
    }

    @Override
    public String valueToString(Object value) {
      return ((Timestamp) value).toInstant().toString();
    }
  }

  private Json() {}
}
