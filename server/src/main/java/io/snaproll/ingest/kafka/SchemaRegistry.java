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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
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

  /** The registry's own codes for an unknown subject, version and schema id. */
  private static final Set<Integer> NOT_FOUND_CODES = Set.of(40401, 40402, 40403);

  /** A subject's prefix that names its context. */
  private static final Pattern CONTEXT = Pattern.compile(":\\.[^:]*:");

  /** An id is unique only within a context of the registry, which the topic's subject selects. */
  private record SchemaKey(String topic, int id) {}

  private record Fetch(Future<Schema> result, long startNanos) {}

  private final String url;
  private final @Nullable String userInfo;
  private final HttpClient client;
  private final Cache<SchemaKey, Fetch> fetchesByKey =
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
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(TIMEOUT)
            .sslContext(createSslContext(properties))
            .build();
  }

  /** The properties {@code schema.registry.ssl.*} are those of a Kafka client's {@code ssl.*}. */
  private static SSLContext createSslContext(Map<String, String> properties) {
    AbstractConfig config = new AbstractConfig(new ConfigDef(), properties, false);
    DefaultSslEngineFactory factory = new DefaultSslEngineFactory();
    try {
      factory.configure(
          new ConfigDef()
              .withClientSslSupport()
              .parse(config.originalsWithPrefix("schema.registry.")));
    } catch (KafkaException e) {
      throw new IllegalArgumentException(
          "--kafka-config has an invalid schema.registry.ssl.*: " + e.getMessage(), e);
    }
    return factory.sslContext();
  }

  /** Throws {@link PartitionStoppedException} unless the schema is known by now. */
  Schema getSchema(String topic, int id) {
    SchemaKey key = new SchemaKey(topic, id);
    Fetch fetch = fetchesByKey.getIfPresent(key);
    if (fetch == null
        || (fetch.result().state() == Future.State.FAILED
            && System.nanoTime() - fetch.startNanos() > RETRY_INTERVAL.toNanos())) {
      FutureTask<Schema> task = new FutureTask<>(() -> fetchSchema(key));
      fetch = new Fetch(task, System.nanoTime());
      fetchesByKey.put(key, fetch);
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

  private Schema fetchSchema(SchemaKey key) throws IOException, InterruptedException {
    // A registry accepts invalid names and defaults, and neither affects how a datum is encoded.
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    String path = "/schemas/ids/%d?subject=%s-value".formatted(key.id(), key.topic());
    return addSchema(path, parser, new HashSet<>());
  }

  /** Parses the schemas that it refers to first. Of references with one name, the first counts. */
  private Schema addSchema(String path, Schema.Parser parser, Set<String> referenceNames)
      throws IOException, InterruptedException {
    JsonNode answer = fetchJson(path);
    String type = answer.path("schemaType").asString("AVRO");
    if (!type.equals("AVRO")) {
      throw new IllegalArgumentException("its schemaType is " + type + ", not AVRO");
    }
    for (JsonNode reference : answer.path("references")) {
      String subject = reference.path("subject").asString();
      Matcher context = CONTEXT.matcher(answer.path("subject").asString(""));
      if (context.lookingAt() && !CONTEXT.matcher(subject).lookingAt()) {
        subject = context.group() + subject;
      }
      String referencePath =
          "/subjects/%s/versions/%d?deleted=true"
              .formatted(
                  UrlEscapers.urlPathSegmentEscaper().escape(subject),
                  reference.path("version").asInt());
      if (referenceNames.add(reference.path("name").asString(referencePath))) {
        var _ = addSchema(referencePath, parser, referenceNames);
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
    // A gateway's page says nothing about the schema, whatever its status.
    JsonNode answer;
    try {
      answer = Json.MAPPER.readTree(response.body());
    } catch (JacksonException _) {
      answer = Json.MAPPER.missingNode();
    }
    int status = response.statusCode();
    if (status == 404 && NOT_FOUND_CODES.contains(answer.path("error_code").asInt(0))) {
      throw new IllegalArgumentException("it has no " + path);
    }
    if (status != 200 || !answer.path("schema").isString()) {
      throw new IOException("GET %s got status %d without a schema".formatted(path, status));
    }
    return answer;
  }
}
