package io.snaproll.api.http;

import com.google.common.base.CaseFormat;
import io.netty.buffer.ByteBuf;
import io.snaproll.common.Json;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the JSON of nested records, lists and scalars in chunks of bounded size, however long a
 * list or a string is. Each list element is read once, when it is written, so a list may compute
 * its elements lazily. Jackson's annotations on the records are ignored.
 */
final class RecordJsonStream implements ApiResponse.BodyStream {
  private static final int STRING_SLICE_LENGTH = 4_096;

  private record Property(byte[] quotedName, Method accessor) {
    static Property of(RecordComponent component) {
      String name = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
      return new Property(Json.MAPPER.writeValueAsBytes(name), component.getAccessor());
    }

    @Nullable Object readValue(Record record) {
      try {
        return accessor.invoke(record);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("cannot invoke " + accessor, e);
      }
    }
  }

  private static final ClassValue<List<Property>> PROPERTIES =
      new ClassValue<>() {
        @Override
        protected List<Property> computeValue(Class<?> type) {
          return Arrays.stream(type.getRecordComponents()).map(Property::of).toList();
        }
      };

  /** A stack with the continuation of each unfinished value. */
  private final Deque<Consumer<ByteBuf>> continuations = new ArrayDeque<>();

  RecordJsonStream(Record root) {
    continuations.push(target -> beginValue(root, target));
  }

  @Override
  public boolean writeChunk(ByteBuf target) {
    int endIndex = target.writerIndex() + ApiResponse.CHUNK_BYTES;
    while (!continuations.isEmpty() && target.writerIndex() < endIndex) {
      continuations.pop().accept(target);
    }
    return !continuations.isEmpty();
  }

  private void beginValue(@Nullable Object value, ByteBuf target) {
    switch (value) {
      case Record record -> writeProperty(record, 0, target.writeByte('{'));
      case List<?> list -> writeElement(list, 0, target.writeByte('['));
      case String text -> writeSlice(text, 0, target.writeByte('"'));
      case null, default -> target.writeBytes(Json.MAPPER.writeValueAsBytes(value));
    }
  }

  private void writeProperty(Record record, int index, ByteBuf target) {
    List<Property> properties = PROPERTIES.get(record.getClass());
    if (index == properties.size()) {
      target.writeByte('}');
      return;
    }
    continuations.push(next -> writeProperty(record, index + 1, next));
    Property property = properties.get(index);
    writeSeparator(index, target).writeBytes(property.quotedName()).writeByte(':');
    beginValue(property.readValue(record), target);
  }

  private void writeElement(List<?> list, int index, ByteBuf target) {
    if (index == list.size()) {
      target.writeByte(']');
      return;
    }
    continuations.push(next -> writeElement(list, index + 1, next));
    beginValue(list.get(index), writeSeparator(index, target));
  }

  private void writeSlice(String text, int start, ByteBuf target) {
    int limit = Math.min(text.length(), start + STRING_SLICE_LENGTH);
    int end =
        limit < text.length() && Character.isLowSurrogate(text.charAt(limit)) ? limit + 1 : limit;
    byte[] quoted = Json.MAPPER.writeValueAsBytes(text.substring(start, end));
    target.writeBytes(quoted, 1, quoted.length - 2);
    if (end == text.length()) {
      target.writeByte('"');
    } else {
      continuations.push(next -> writeSlice(text, end, next));
    }
  }

  private static ByteBuf writeSeparator(int index, ByteBuf target) {
    return index == 0 ? target : target.writeByte(',');
  }
}
