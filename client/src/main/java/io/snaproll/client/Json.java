package io.snaproll.client;

import java.sql.Date;
import java.sql.Timestamp;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyName;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.databind.ser.std.ToStringSerializerBase;

/** The API's JSON: names in snake case, and numbers that never pass through floating point. */
final class Json {
  private static final Set<String> EVENT_FIELD_NAMES = Set.of("_deleted", "_table");

  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(new SnakeCase())
          .annotationIntrospector(new EventFieldIntrospector())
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
      return EVENT_FIELD_NAMES.contains(name) ? name : super.translate(name);
    }
  }

  /** Jackson omits a private field of such a name, and takes {@code is_deleted} for no getter. */
  private static final class EventFieldIntrospector extends JacksonAnnotationIntrospector {
    @Override
    public @Nullable PropertyName findNameForSerialization(
        MapperConfig<?> config, Annotated member) {
      PropertyName name = super.findNameForSerialization(config, member);
      return name == null
              && member instanceof AnnotatedField
              && EVENT_FIELD_NAMES.contains(member.getName())
          ? PropertyName.construct(member.getName())
          : name;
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
