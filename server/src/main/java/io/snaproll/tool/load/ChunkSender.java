package io.snaproll.tool.load;

import io.snaproll.common.Json;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.load.LoadChunk;
import io.snaproll.ingest.load.LoadCounts;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/**
 * Sends the chunks of one run, with several requests in flight. Each names the position before it,
 * so the lake commits them in order and at most once, however they are delayed or repeated. After a
 * failure the run's position tells which of them are committed. A request that replaces rows also
 * names the table's fence, so after another load has started it commits only if this run is still
 * there to send it again. One thread uses it.
 */
final class ChunkSender {
  private static final int MAX_IN_FLIGHT_COUNT = 5;
  private static final int MAX_START_ATTEMPT_COUNT = 10;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Pattern ROW_ERROR = Pattern.compile("line (\\d+): (.*)");

  private record Load(@Nullable Long position) {}

  private record LoadFence(String fence) {}

  private final class Request {
    final Chunk chunk;
    final long position;
    final Map<String, String> headers = new HashMap<>();
    CompletableFuture<HttpResponse<String>> response;

    Request(Chunk chunk, long position) {
      this.chunk = chunk;
      this.position = position;
      headers.put("Content-Type", chunk.contentType());
      headers.put("Load-Id", loadId);
      headers.put("Load-Position", Long.toString(position));
      headers.put(ConflictPolicy.HEADER, policy.toString());
      if (position > 0) {
        headers.put("Load-Previous-Position", Long.toString(position - 1));
      }
      response = startPost();
    }

    CompletableFuture<HttpResponse<String>> startPost() {
      if (fence != null) {
        headers.put(LoadChunk.FENCE_HEADER, fence);
      }
      return client.startPost(path, headers, chunk.body());
    }

    /** Waits for the response. */
    boolean hasSucceeded() {
      return response.handle((reply, _) -> reply != null && reply.statusCode() == 200).join();
    }
  }

  private final NodeClient client;
  private final String path;
  private final String fencePath;
  private final ConflictPolicy policy;
  private final BiConsumer<Chunk, @Nullable LoadCounts> commitListener;
  private final String loadId = UUID.randomUUID().toString();
  private final Deque<Request> requests = new ArrayDeque<>();
  private long nextPosition;
  private boolean hasReceivedCounts;
  private @Nullable String fence;

  /** {@code commitListener} gets no counts for a chunk whose reply was lost. */
  ChunkSender(
      NodeClient client,
      String tablePath,
      ConflictPolicy policy,
      BiConsumer<Chunk, @Nullable LoadCounts> commitListener) {
    this.client = client;
    path = tablePath + "/events";
    fencePath = tablePath + "/load-fence";
    this.policy = policy;
    this.commitListener = commitListener;
  }

  void sendChunk(Chunk chunk) throws IOException, InterruptedException {
    // A node that would write rows without comparing them shows it before it gets any.
    while (!hasReceivedCounts) {
      if (nextPosition == MAX_START_ATTEMPT_COUNT) {
        throw new IOException(
            "the replies to %d commits of POST %s%s were lost; check the proxy in front of the node"
                .formatted(nextPosition, client, path));
      }
      requests.add(new Request(Chunk.EMPTY, nextPosition++));
      awaitAll();
    }
    if (policy == ConflictPolicy.REPLACE && fence == null) {
      fence = fetchFence();
    }
    if (requests.size() == MAX_IN_FLIGHT_COUNT) {
      awaitFirst();
    }
    requests.add(new Request(chunk, nextPosition++));
  }

  void awaitAll() throws IOException, InterruptedException {
    while (!requests.isEmpty()) {
      awaitFirst();
    }
  }

  private void awaitFirst() throws IOException, InterruptedException {
    Request first = requests.getFirst();
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    while (first.equals(requests.peekFirst())) {
      String failure = awaitResponse(first);
      if (failure == null) {
        removeCommitted();
      } else if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(failure);
      } else {
        Thread.sleep(RETRY_INTERVAL);
        resendUncommitted();
      }
    }
  }

  /** Returns null after a commit, or a failure that another attempt may overcome. */
  private @Nullable String awaitResponse(Request request) throws IOException, InterruptedException {
    HttpResponse<String> response;
    try {
      response = request.response.get();
    } catch (ExecutionException e) {
      return "POST %s%s failed: %s"
          .formatted(client, path, NodeClient.describeFailure(e.getCause()));
    }
    int status = response.statusCode();
    if (status == 200) {
      return null;
    }
    String detail = NodeClient.describeError(response);
    Matcher rowError = ROW_ERROR.matcher(detail);
    if ((status == 400 || status == 422) && rowError.matches()) {
      String location = request.chunk.locator().apply(Long.parseLong(rowError.group(1)));
      throw new IOException(location + ": " + OptionHints.appendHint(rowError.group(2)));
    }
    String failure = "POST %s%s returned %d: %s".formatted(client, path, status, detail);
    if (status == 409 || status == 429 || status >= 500) {
      return failure;
    }
    throw new IOException(failure);
  }

  private void removeCommitted() throws IOException {
    Request request = requests.remove();
    LoadCounts counts = request.hasSucceeded() ? parseCounts(request.response.join().body()) : null;
    hasReceivedCounts |= counts != null;
    commitListener.accept(request.chunk, counts);
  }

  private LoadCounts parseCounts(String reply) throws IOException {
    try {
      return Json.MAPPER
          .readerFor(LoadCounts.class)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(reply);
    } catch (JacksonException e) {
      throw new IOException(
          "POST %s%s returned no written_count; upgrade the cluster to this release"
              .formatted(client, path),
          e);
    }
  }

  private String fetchFence() throws IOException, InterruptedException {
    return client.callJson("GET", fencePath, Map.of(), LoadFence.class).fence();
  }

  private void resendUncommitted() throws IOException, InterruptedException {
    Long position;
    try {
      position = client.callJson("GET", "/v1/loads/" + loadId, Map.of(), Load.class).position();
      fence = fence == null ? null : fetchFence();
    } catch (IOException _) {
      // The request's own failure is reported at the timeout.
      return;
    }
    while (position != null && !requests.isEmpty() && requests.getFirst().position <= position) {
      removeCommitted();
    }
    for (Request request : requests) {
      if (request.response.isDone() && !request.hasSucceeded()) {
        request.response = request.startPost();
      }
    }
  }
}
