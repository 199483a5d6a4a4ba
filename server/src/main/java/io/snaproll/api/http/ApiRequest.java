package io.snaproll.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterators;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http.HttpRequest;
import io.snaproll.access.Caller;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.runtime.RequestContext;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ValueText;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * A complete HTTP request, with its caller and the event loop of its connection.
 *
 * @param context may be called only on the event loop, before the response is complete
 */
record ApiRequest(
    HttpRequest head,
    Caller caller,
    List<byte[]> bodyChunks,
    Executor eventLoop,
    ByteBufAllocator allocator,
    Supplier<RequestContext> context) {

  private static final ObjectReader BODY_READER =
      Json.MAPPER.readerFor(JsonNode.class).with(StreamReadFeature.STRICT_DUPLICATE_DETECTION);

  /**
   * Reads the body once. Each chunk is dropped, and released from {@code limits}, as it is read.
   */
  InputStream openBody(WorkLimits limits) {
    Iterator<InputStream> chunks =
        IntStream.range(0, bodyChunks.size())
            .<InputStream>mapToObj(
                index -> {
                  byte[] chunk = bodyChunks.set(index, new byte[0]);
                  limits.release(chunk.length);
                  return new ByteArrayInputStream(chunk);
                })
            .iterator();
    return new SequenceInputStream(Iterators.asEnumeration(chunks));
  }

  /** Reads the body and keeps it. */
  InputStream peekBody() {
    return new SequenceInputStream(
        Iterators.asEnumeration(bodyChunks.stream().map(ByteArrayInputStream::new).iterator()));
  }

  /** Parses a JSON object with no field but {@code fieldNames}; an empty body has no fields. */
  JsonNode readObject(Set<String> fieldNames) {
    JsonNode body = parseBody();
    if (!body.isObject() && !body.isMissingNode()) {
      throw RequestException.invalid("the body must be a JSON object");
    }
    for (String name : body.propertyNames()) {
      if (!fieldNames.contains(name)) {
        throw RequestException.invalid(
            "unknown field '%s'; expected one of %s"
                .formatted(name, fieldNames.stream().sorted().toList()));
      }
    }
    return body;
  }

  private JsonNode parseBody() {
    JsonNode body =
        bodyChunks.size() == 1 ? SimpleJsonParser.tryParse(bodyChunks.getFirst()) : null;
    if (body != null) {
      return body;
    }
    try {
      body =
          bodyChunks.size() == 1
              ? BODY_READER.readTree(bodyChunks.getFirst())
              : BODY_READER.readTree(openBody(WorkLimits.NONE));
    } catch (JacksonException e) {
      throw RequestException.invalid("the body is not valid JSON: " + e.getOriginalMessage());
    }
    checkWellFormedStrings(body);
    return body;
  }

  /** A JSON escape can spell half of a surrogate pair, which has no encoding in UTF-8. */
  private static void checkWellFormedStrings(JsonNode value) {
    if (value.isString() && !UTF_8.newEncoder().canEncode(value.stringValue())) {
      throw RequestException.invalid(
          "the string " + ValueText.quote(value.stringValue()) + " has an unpaired surrogate");
    }
    value.forEach(ApiRequest::checkWellFormedStrings);
  }

  /** Returns an integer field of {@code body}, or null if it is absent. */
  static @Nullable Long readInteger(JsonNode body, String name, long minValue, long maxValue) {
    JsonNode value = body.path(name);
    if (value.isMissingNode() || value.isNull()) {
      return null;
    }
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.longValue() < minValue
        || value.longValue() > maxValue) {
      throw RequestException.invalid(
          "%s=%s is not an integer from %d to %d".formatted(name, value, minValue, maxValue));
    }
    return value.longValue();
  }
}
