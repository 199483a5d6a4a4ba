package io.snaproll.tool.client;

import com.google.common.net.UrlEscapers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Calls {@code /v1/sources}. */
public record SourceClient(NodeClient client) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);

  /** How long a wait tolerates a node that does not answer, or a source that reports an error. */
  private static final Duration FAILURE_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration CREATION_TIMEOUT = Duration.ofSeconds(10);

  /** An element of the reply to {@code GET /v1/sources}. */
  public record Source(
      String name,
      String state,
      @Nullable String error,
      long lagMs,
      long retainedLogBytes,
      long readRowCount,
      @Nullable String nodeId,
      @Nullable Verification verification) {}

  /** The last request of {@code verify --source}. */
  public record Verification(@Nullable Result result) {}

  /** What a comparison found, or its {@code error}. */
  public record Result(
      long snapshotId,
      long rowCount,
      long keptRowCount,
      long differenceCount,
      List<String> differences,
      @Nullable String error) {}

  private record Sources(List<Source> sources) {}

  public List<Source> fetchSources() throws IOException, InterruptedException {
    return client.callJson("GET", "/v1/sources", Map.of(), Sources.class).sources();
  }

  /** Copies the source again, and returns once it streams. */
  public void resyncSource(String name, @Nullable String absentRows, Consumer<Source> listener)
      throws IOException, InterruptedException {
    client.call(
        "POST",
        formatPath(name, "resync"),
        absentRows == null ? Map.of() : Map.of("absent_rows", absentRows));
    var _ = awaitSource(name, source -> source.state().equals("streaming"), listener);
  }

  /** Waits briefly for a new source, so that its creator sees a refusal by the database. */
  public Source awaitFirstResult(String name) throws IOException, InterruptedException {
    long endNanos = System.nanoTime() + CREATION_TIMEOUT.toNanos();
    return awaitSource(
        name,
        source -> source.state().equals("streaming") || System.nanoTime() > endNanos,
        _ -> {});
  }

  /** Has the source's owner compare every row with the database. */
  public Result verifySource(String name, Consumer<Source> listener)
      throws IOException, InterruptedException {
    client.call("POST", formatPath(name, "verification"), Map.of());
    Verification verification =
        awaitSource(
                name,
                source -> source.verification() == null || source.verification().result() != null,
                listener)
            .verification();
    Result result = verification == null ? null : verification.result();
    if (result == null || result.error() != null) {
      throw new IOException(
          "cannot compare source %s: %s"
              .formatted(name, result == null ? "it began a new copy" : result.error()));
    }
    return result;
  }

  private Source awaitSource(String name, Predicate<Source> isDone, Consumer<Source> listener)
      throws IOException, InterruptedException {
    long healthyNanos = System.nanoTime();
    long reportNanos = healthyNanos;
    while (true) {
      Source source = null;
      String error;
      try {
        source = fetchSource(name);
        error = source.error();
      } catch (IOException e) {
        error = e.getMessage();
      }
      if (source != null && source.state().equals("stopped")) {
        throw new IOException(
            "source %1$s stopped: %2$s. Afterwards, run `snaproll source resync %1$s`"
                .formatted(name, error));
      }
      if (source != null && isDone.test(source)) {
        return source;
      }
      long nowNanos = System.nanoTime();
      if (error == null) {
        healthyNanos = nowNanos;
      } else if (nowNanos - healthyNanos > FAILURE_TIMEOUT.toNanos()) {
        throw new IOException(
            "source %s has made no progress for %d s, and the cluster keeps retrying: %s"
                .formatted(name, FAILURE_TIMEOUT.toSeconds(), error));
      }
      if (source != null && nowNanos - reportNanos > REPORT_INTERVAL.toNanos()) {
        reportNanos = nowNanos;
        listener.accept(source);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Source fetchSource(String name) throws IOException, InterruptedException {
    return fetchSources().stream()
        .filter(source -> source.name().equalsIgnoreCase(name))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("source " + name + " was dropped"));
  }

  private static String formatPath(String name, String action) {
    return "/v1/sources/" + UrlEscapers.urlPathSegmentEscaper().escape(name) + "/" + action;
  }
}
