package io.snaproll.tool.load;

import io.snaproll.lake.CursorUpdate;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends chunks with several requests in flight. Each names the position before it, so the lake
 * commits them in order and at most once, however they are delayed or repeated. After a failure the
 * load's cursor tells which of them are committed. One thread uses it.
 */
final class ChunkSender {
  private static final int MAX_IN_FLIGHT_COUNT = 3;
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Pattern ROW_ERROR = Pattern.compile("line (\\d+): (.*)");

  private final class Request {
    final Chunk chunk;
    final @Nullable String position;
    final Map<String, String> headers = new HashMap<>();
    CompletableFuture<HttpResponse<String>> response;

    Request(Chunk chunk, @Nullable String previousPosition, @Nullable String position) {
      this(chunk, previousPosition, position, Map.of());
    }

    Request(
        Chunk chunk,
        @Nullable String previousPosition,
        @Nullable String position,
        Map<String, String> fileHeaders) {
      headers.putAll(fileHeaders);
      this.chunk = chunk;
      this.position = position;
      headers.put("Content-Type", chunk.contentType());
      if (position != null) {
        headers.put("Load-Id", loadId);
        headers.put("Load-Position", position);
      }
      if (onlyWriterId != null) {
        headers.put("Load-Only-Writer", onlyWriterId);
      }
      if (previousPosition != null) {
        headers.put("Load-Previous-Position", previousPosition);
      }
      response = client.startPost(path, headers, chunk.body());
    }
  }

  private final NodeClient client;
  private final String path;
  private final String loadId;
  private final Consumer<Chunk> commitListener;
  private final Deque<Request> requests = new ArrayDeque<>();
  private @Nullable String sentPosition;
  private @Nullable String onlyWriterId;

  /** {@code position} is the load's current one. */
  ChunkSender(
      NodeClient client,
      String path,
      String loadId,
      @Nullable String position,
      Consumer<Chunk> commitListener) {
    this.client = client;
    this.loadId = loadId;
    this.commitListener = commitListener;
    this.path = path;
    sentPosition = position;
  }

  /** Unless {@code commandId} is null, later requests commit only before any other write. */
  ChunkSender requireOnlyWriter(@Nullable String commandId) {
    onlyWriterId = commandId;
    return this;
  }

  /** The commit also sets the cursors of {@code filePositionsById}. */
  void send(Chunk chunk, String position, Map<String, String> filePositionsById)
      throws IOException, InterruptedException {
    if (requests.size() == MAX_IN_FLIGHT_COUNT) {
      awaitFirst();
    }
    requests.add(
        new Request(
            chunk,
            sentPosition,
            position,
            Map.of(
                "Load-File-Id",
                String.join(",", filePositionsById.keySet()),
                "Load-File-Position",
                String.join(",", filePositionsById.values()))));
    sentPosition = position;
  }

  /** Commits {@code position} without rows, unless the load has it. */
  void moveCursor(String position) throws IOException, InterruptedException {
    if (!position.equals(sentPosition)) {
      requests.add(new Request(Chunk.EMPTY, sentPosition, position));
      sentPosition = position;
      awaitAll();
    }
  }

  /** Lets the node validate a chunk without rows, which moves no cursor. */
  void checkHeader(Chunk chunk) throws IOException, InterruptedException {
    awaitAll();
    requests.add(new Request(chunk, null, null));
    awaitAll();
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
        commitListener.accept(requests.remove().chunk);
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
    if (status == 400 && rowError.matches()) {
      String location = request.chunk.locator().apply(Long.parseLong(rowError.group(1)));
      throw new IOException(location + ": " + Remedies.appendRemedy(rowError.group(2)));
    }
    String failure = "POST %s%s returned %d: %s".formatted(client, path, status, detail);
    if (status == 409 && detail.contains(CursorUpdate.OTHER_WRITE_DETAIL)) {
      throw new IllegalArgumentException(
          "the load has stopped, because the table had another write while it was sending loaded"
              + " rows again, and the rows sent so far may have replaced later ones of its files;"
              + " pass --reload to send all rows again, which replace later rows of an equal"
              + " version");
    }
    if (status == 409) {
      return failure + "; another process is loading the same files";
    }
    if (status == 429 || status >= 500) {
      return failure;
    }
    throw new IOException(failure);
  }

  private void resendUncommitted() throws InterruptedException {
    String position;
    try {
      position = LoadPlanner.fetchStatus(client, loadId).position();
    } catch (IOException _) {
      // The request's own failure is reported at the timeout.
      return;
    }
    while (position != null
        && requests.stream().anyMatch(request -> position.equals(request.position))) {
      commitListener.accept(requests.remove().chunk);
    }
    for (Request request : requests) {
      if (request.response.isDone()) {
        request.response = client.startPost(path, request.headers, request.chunk.body());
      }
    }
  }
}
