package io.snaproll.lake;

import com.google.common.base.CaseFormat;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.snaproll.common.Json;
import io.snaproll.common.StoredFormat;
import io.snaproll.store.ObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Encodes a manifest part by part, because its idempotency keys alone may take 200 MB. */
final class ManifestWriter implements ObjectStore.PartSource {
  private static final int PART_BYTES = 4 << 20;

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final JsonGenerator generator = Json.MAPPER.createGenerator(buffer);
  private final CRC32C checksum = new CRC32C();
  private final Iterator<Runnable> steps;

  private ManifestWriter(StoredFormat format, Manifest manifest) {
    buffer.writeBytes(format.encodeHeader());
    generator.writeStartObject();
    List<Iterator<Runnable>> properties = new ArrayList<>();
    for (RecordComponent component : Manifest.class.getRecordComponents()) {
      properties.add(listSteps(component, manifest));
    }
    steps = Iterators.concat(properties.iterator());
  }

  static void write(ObjectStore store, String key, StoredFormat format, Manifest manifest)
      throws IOException {
    ManifestWriter writer = new ManifestWriter(format, manifest);
    writer.fillBuffer();
    if (writer.steps.hasNext()) {
      store.putParts(key, writer);
    } else {
      store.put(key, writer.takePart());
    }
  }

  @Override
  public byte @Nullable [] readNextPart() {
    fillBuffer();
    return buffer.size() == 0 ? null : takePart();
  }

  private Iterator<Runnable> listSteps(RecordComponent component, Manifest manifest) {
    String name = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
    Object value;
    try {
      value = component.getAccessor().invoke(manifest);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read Manifest." + component.getName(), e);
    }
    if (value instanceof List<?> elements) {
      return Iterators.<Runnable>concat(
          Iterators.singletonIterator(() -> generator.writeArrayPropertyStart(name)),
          Iterators.transform(elements.iterator(), element -> () -> generator.writePOJO(element)),
          Iterators.singletonIterator(generator::writeEndArray));
    }
    return Iterators.singletonIterator(() -> generator.writePOJOProperty(name, value));
  }

  private void fillBuffer() {
    while (steps.hasNext() && buffer.size() < PART_BYTES) {
      steps.next().run();
      if (!steps.hasNext()) {
        generator.writeEndObject().close();
      }
    }
  }

  private byte[] takePart() {
    byte[] part = buffer.toByteArray();
    buffer.reset();
    checksum.update(part);
    return steps.hasNext() ? part : Bytes.concat(part, Ints.toByteArray((int) checksum.getValue()));
  }
}
