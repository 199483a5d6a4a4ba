package io.snaproll.cluster;

import static com.google.common.base.Preconditions.checkState;

import io.snaproll.lake.Member;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * The wire form of messages, a type name followed by the record in CBOR, and their delivery to the
 * registered handlers. A message without a handler is dropped. Thread-safe.
 */
public final class MessageDispatcher {
  private static final CBORMapper MAPPER =
      CBORMapper.builder().disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).build();

  // The mapper itself would resolve a type's annotations again for each message.
  private static final Map<Class<?>, ObjectWriter> WRITERS = new ConcurrentHashMap<>();
  private static final Map<Class<?>, ObjectReader> READERS = new ConcurrentHashMap<>();

  private record Registration<M extends Message>(
      Class<M> type, Executor executor, BiConsumer<Member, M> handler) {
    void deliver(Member sender, Message message) {
      executor.execute(() -> handler.accept(sender, type.cast(message)));
    }
  }

  private final Map<String, Registration<?>> registrationsByName = new ConcurrentHashMap<>();

  public static void encode(Message message, OutputStream target) {
    ObjectWriter writer = WRITERS.computeIfAbsent(message.getClass(), MAPPER::writerFor);
    try (JsonGenerator generator = writer.createGenerator(target)) {
      generator.writeString(message.getClass().getSimpleName());
      writer.writeValue(generator, message);
    }
  }

  static <M extends Message> M decode(InputStream source, Class<M> type) {
    try (JsonParser parser = MAPPER.createParser(source)) {
      checkState(type.getSimpleName().equals(parser.nextStringValue()), "expected a %s", type);
      parser.nextToken();
      return parser.readValueAs(type);
    }
  }

  public <M extends Message> void register(
      Class<M> type, Executor executor, BiConsumer<Member, M> handler) {
    Registration<M> registration = new Registration<>(type, executor, handler);
    checkState(
        registrationsByName.putIfAbsent(type.getSimpleName(), registration) == null,
        "%s already has a handler",
        type);
  }

  public void dispatch(Member sender, Message message) {
    Registration<?> registration = registrationsByName.get(message.getClass().getSimpleName());
    if (registration != null) {
      registration.deliver(sender, message);
    }
  }

  public void dispatchEncoded(Member sender, InputStream source) {
    try (JsonParser parser = MAPPER.createParser(source)) {
      Registration<?> registration = registrationsByName.get(parser.nextStringValue());
      if (registration != null) {
        parser.nextToken();
        ObjectReader reader = READERS.computeIfAbsent(registration.type(), MAPPER::readerFor);
        registration.deliver(sender, reader.readValue(parser));
      }
    }
  }
}
