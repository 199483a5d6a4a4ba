package io.snaproll.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SequenceWriter;

/**
 * One session with a cluster: its answers include its own writes and never go backward, whichever
 * node gives them. Each method blocks, fails over between the nodes until the retry timeout, and
 * then throws a {@link SnaprollException}. Thread-safe.
 */
public final class SnaprollClient {
  /** Reads and writes remember different nodes, since a node may have only one of the roles. */
  private final Nodes readNodes;

  private final Nodes writeNodes;
  private final Duration pinLifetime;
  private final AtomicLong sessionToken = new AtomicLong();
  private final AnswerOrder answerOrder = new AnswerOrder();

  private SnaprollClient(Nodes readNodes, Nodes writeNodes, Duration pinLifetime) {
    this.readNodes = readNodes;
    this.writeNodes = writeNodes;
    this.pinLifetime = pinLifetime;
  }

  /** Starts a client for nodes or load balancers, such as {@code https://n1.example.com:8400}. */
  public static Builder builder(String... urls) {
    return new Builder(urls);
  }

  /** Returns another session over the same connections, which continues from a session token. */
  public SnaprollClient createSession(long sessionToken) {
    SnaprollClient session = new SnaprollClient(readNodes, writeNodes, pinLifetime);
    session.sessionToken.set(sessionToken);
    return session;
  }

  /** Returns the highest snapshot id that this session has read or written. */
  public long getSessionToken() {
    return sessionToken.get();
  }

  /** Like {@link #write(String, Iterable, String)}, with a random idempotency key. */
  public Commit write(String table, Iterable<?> rows) {
    return write(table, rows, UUID.randomUUID().toString());
  }

  /**
   * Commits {@code rows} atomically and at most once. A row is a map from column names to values,
   * or a record whose components are those names in camel case.
   *
   * @throws CommitUnknownException if the rows may have been committed
   */
  public Commit write(String table, Iterable<?> rows, String idempotencyKey) {
    return commitRows(
        "/v1/tables/" + URLEncoder.encode(table, UTF_8) + "/events", rows, idempotencyKey);
  }

  /**
   * Like {@link #write(String, Iterable, String)}, for rows that name their table in {@code
   * _table}.
   */
  public Commit writeTables(Iterable<?> rows, String idempotencyKey) {
    return commitRows("/v1/events", rows, idempotencyKey);
  }

  /** Answers all of {@code queries} at one snapshot. */
  public Answer query(Query... queries) {
    long deadlineNanos = readNodes.computeDeadlineNanos();
    return answerOrder.readInOrder(
        () -> {
          Answer answer =
              PageReader.readPage(
                  readNodes, "min_snapshot", sessionToken.get(), queries, deadlineNanos);
          sessionToken.accumulateAndGet(answer.snapshotId(), Math::max);
          return answer;
        },
        deadlineNanos + readNodes.getAttemptTimeout().toNanos());
  }

  /** Answers {@code queries} at the snapshot of a tag, such as {@code daily-2027-01-06}. */
  public Answer queryAtTag(String tag, Query... queries) {
    return PageReader.readPage(readNodes, "tag", tag, queries);
  }

  /**
   * Subscribes to a page. Its first answer includes this session's writes, and later calls of
   * {@link #query} are at or after every answer that it has received.
   */
  public Subscription subscribe(Query... queries) {
    return Subscription.open(readNodes, queries, sessionToken);
  }

  /**
   * Passes each group of {@code query} that differs between two snapshots, with its values at the
   * later one and the column {@code _deleted}. A failure after the first row is not retried:
   * discard the rows, and call again.
   */
  public void readChanges(
      Query query, long fromSnapshotId, long toSnapshotId, Consumer<Row> consumer) {
    ChangeReader.readChanges(readNodes, query, fromSnapshotId, toSnapshotId, consumer);
  }

  /** Pins the newest snapshot. */
  public Pin createPin() {
    return Pin.create(readNodes, Map.of("ttl_seconds", pinLifetime.toSeconds()), pinLifetime);
  }

  /** Pins a snapshot, or throws {@code snapshot_expired}. */
  public Pin createPin(long snapshotId) {
    return Pin.create(
        readNodes,
        Map.of("ttl_seconds", pinLifetime.toSeconds(), "snapshot_id", snapshotId),
        pinLifetime);
  }

  private Commit commitRows(String path, Iterable<?> rows, String idempotencyKey) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    try (SequenceWriter writer =
        Json.MAPPER.writer().withRootValueSeparator("\n").writeValues(lines)) {
      writer.writeAll(rows);
    }
    byte[] body =
        writeNodes.send(new Nodes.Request("POST", path, lines.toByteArray(), idempotencyKey));
    try {
      Commit commit =
          Json.MAPPER
              .readerFor(Commit.class)
              .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .readValue(body);
      sessionToken.accumulateAndGet(commit.snapshotId(), Math::max);
      return commit;
    } catch (RuntimeException e) {
      throw new CommitUnknownException(idempotencyKey, e);
    }
  }

  /** The settings of a client. */
  public static final class Builder {
    /** With its last attempts, a write stays within the 15 minutes of its idempotency key. */
    private static final Duration MAX_RETRY_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

    private final List<URI> urls;
    private final HttpClient.Builder httpClient =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    private Supplier<@Nullable String> tokenSupplier = () -> null;
    private Duration attemptTimeout = Duration.ofSeconds(3);
    private Duration retryTimeout = Duration.ofSeconds(60);
    private Duration pinLifetime = Duration.ofMinutes(10);
    private boolean routesByShard;

    private Builder(String[] urls) {
      if (urls.length == 0
          || !Arrays.stream(urls).allMatch(url -> url.matches("https?://[^/?#]+[^?#]*"))) {
        throw new IllegalArgumentException(
            "urls=" + Arrays.toString(urls) + " must be one or more http:// or https:// URLs");
      }
      this.urls = Arrays.stream(urls).map(url -> URI.create(url.replaceFirst("/$", ""))).toList();
    }

    /** Sets the source of the bearer token, which is asked before each attempt. */
    public Builder setToken(Supplier<@Nullable String> tokenSupplier) {
      this.tokenSupplier = tokenSupplier;
      return this;
    }

    /** Replaces the JVM's trusted certificates. */
    public Builder setSslContext(SSLContext sslContext) {
      httpClient.sslContext(sslContext);
      return this;
    }

    /** Sets how long a node may take at first (3 s); a slow request gets more in each round. */
    public Builder setAttemptTimeout(Duration attemptTimeout) {
      this.attemptTimeout = attemptTimeout;
      return this;
    }

    /** Sets the time after which no further attempt starts (60 s, at most 5 minutes). */
    public Builder setRetryTimeout(Duration retryTimeout) {
      if (retryTimeout.compareTo(MAX_RETRY_TIMEOUT) > 0) {
        throw new IllegalArgumentException(
            "retryTimeout=" + retryTimeout + " is above " + MAX_RETRY_TIMEOUT);
      }
      this.retryTimeout = retryTimeout;
      return this;
    }

    /** Sets how long a pin outlives its last renewal (10 minutes), in whole seconds. */
    public Builder setPinLifetime(Duration pinLifetime) {
      this.pinLifetime = pinLifetime;
      return this;
    }

    /**
     * Sends a page about one seller, or other value of a shard column, to an owner of its shard.
     * The URLs must be those that the nodes advertise, and the token must not be a seller's.
     */
    public Builder enableShardRouting() {
      routesByShard = true;
      return this;
    }

    /** The client needs no closing: its connections end when it is no longer reachable. */
    public SnaprollClient build() {
      Nodes.Settings settings =
          new Nodes.Settings(httpClient.build(), urls, tokenSupplier, attemptTimeout, retryTimeout);
      Nodes readNodes = new Nodes(settings, routesByShard ? new ShardRouting(settings) : null);
      return new SnaprollClient(readNodes, new Nodes(settings, null), pinLifetime);
    }
  }
}
