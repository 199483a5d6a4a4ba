package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.net.UrlEscapers;
import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.common.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Fetches Avro schemas by id, from a server with the REST API of Confluent's Schema Registry. A
 * failure stops the partition and never counts as an invalid record, so an outage of the registry
 * sends nothing to the dead-letter topic. The consumer's thread owns it, and waits for a fetch only
 * briefly, since it serves other topics too.
 */
public final class SchemaRegistry {
  static final String URL_PROPERTY = "schema.registry.url";
  private static final String USER_PROPERTY = "basic.auth.user.info";
  private static final Duration WAIT = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_SCHEMA_COUNT = 1_000;
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  private record Fetch(Future<Schema> result, long startNanos) {}

  private final String url;
  private final @Nullable String userInfo;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();
  private final Cache<Integer, Fetch> fetchesById =
      CacheBuilder.newBuilder().maximumSize(MAX_SCHEMA_COUNT).build();

  /** Throws an IllegalArgumentException unless the properties have one URL. */
  public SchemaRegistry(Map<String, String> properties) {
    url = properties.getOrDefault(URL_PROPERTY, "").strip().replaceFirst("/+$", "");
    userInfo = properties.get(USER_PROPERTY);
    if (!url.matches("https?://[^,@\\s]+") || URI.create(url).getHost() == null) {
      throw new IllegalArgumentException(
          "--kafka-avro needs %s in --kafka-config: one http or https URL, whose credentials belong in %s"
              .formatted(URL_PROPERTY, USER_PROPERTY));
    }
  }

  /** Throws {@link PartitionStoppedException} unless the schema is known by now. */
  Schema getSchema(int id) {
    Fetch fetch = fetchesById.getIfPresent(id);
    if (fetch == null
        || (fetch.result().state() == Future.State.FAILED
            && System.nanoTime() - fetch.startNanos() > RETRY_INTERVAL.toNanos())) {
      FutureTask<Schema> task = new FutureTask<>(() -> fetchSchema(id));
      fetch = new Fetch(task, System.nanoTime());
      fetchesById.put(id, fetch);
      Thread.ofVirtual().start(task);
    }
    try {
      Duration wait = WAIT.minusNanos(System.nanoTime() - fetch.startNanos());
      return requireNonNull(Uninterruptibles.getUninterruptibly(fetch.result(), wait));
    } catch (TimeoutException _) {
      throw PartitionStoppedException.createUnskippable(
          "the schema registry %s has not yet returned schema id=%d".formatted(url, id));
    } catch (ExecutionException e) {
      Throwable cause = Throwables.getRootCause(e);
      String reason = "cannot get schema id=%d from %s: %s".formatted(id, url, cause);
      // Only a record that names no usable schema may be dropped.
      throw e.getCause() instanceof IOException
          ? PartitionStoppedException.createUnskippable(reason)
          : new PartitionStoppedException(reason);
    }
  }

  private Schema fetchSchema(int id) throws IOException, InterruptedException {
    // A registry accepts invalid names and defaults, and neither affects how a datum is encoded.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    return addSchema("/schemas/ids/" + id, parser, new HashSet<>());
  }

  /** Parses the schemas that it refers to first. */
  private Schema addSchema(String path, Schema.Parser parser, Set<String> paths)
      throws IOException, InterruptedException {
    JsonNode answer = fetchJson(path);
    String type = answer.path("schemaType").asString("AVRO");
    if (!type.equals("AVRO")) {
      throw new IllegalArgumentException("its schemaType is " + type + ", not AVRO");
    }
    for (JsonNode reference : answer.path("references")) {
      String subject = reference.path("subject").asString();
      String referencePath =
          "/subjects/%s/versions/%d"
              .formatted(
                  UrlEscapers.urlPathSegmentEscaper().escape(subject),
                  reference.path("version").asInt());
      if (paths.add(referencePath)) {
        var _ = addSchema(referencePath, parser, paths);
      }
    }
    return parser.parse(answer.path("schema").asString());
  }

  private JsonNode fetchJson(String path) throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + path)).timeout(TIMEOUT);
    if (userInfo != null) {
      request.header(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(userInfo.getBytes(UTF_8)));
    }
    HttpResponse<byte[]> response;
    try {
      response =
          client
              .sendAsync(
                  request.build(),
                  HttpResponse.BodyHandlers.limiting(
                      HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES))
              .get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(e);
    }
    if (response.statusCode() == 404) {
      throw new IllegalArgumentException("it has no " + path);
    }
    if (response.statusCode() != 200) {
      throw new IOException("GET %s got status %d".formatted(path, response.statusCode()));
    }
    return Json.MAPPER.readTree(response.body());
  }
}
