package io.snaproll.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends a request to the node that answered last, and repeats it on the next one while the failure
 * may be that node's own. Thread-safe.
 */
final class Nodes {
  private static final long MIN_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 1_000;
  private static final Pattern HEADER_VALUE = Pattern.compile("([!-~]([\t -~]*[!-~])?)?");
  private static final Pattern MISSING_ROLE = Pattern.compile("node \\S+ lacks the \\w+ role");

  /** A write has an {@code idempotencyKey}; any other request is safe to repeat without one. */
  record Request(String method, String path, byte[] body, @Nullable String idempotencyKey) {
    static Request ofJson(String method, String path, Object body) {
      return new Request(method, path, Json.MAPPER.writeValueAsBytes(body), null);
    }
  }

  /** {@code attemptTimeout} doubles after each round of the nodes that had a timeout. */
  record Settings(
      HttpClient httpClient,
      List<URI> urls,
      Supplier<@Nullable String> tokenSupplier,
      Duration attemptTimeout,
      Duration retryTimeout) {}

  private final Settings settings;
  private final @Nullable ShardRouting routing;
  private volatile int preferredIndex;

  Nodes(Settings settings, @Nullable ShardRouting routing) {
    this.routing = routing;
    this.settings = settings;
    preferredIndex = ThreadLocalRandom.current().nextInt(settings.urls().size());
  }

  /** Returns the {@link System#nanoTime} at which the retries of a call that starts now end. */
  long computeDeadlineNanos() {
    return System.nanoTime() + settings.retryTimeout().toNanos();
  }

  Duration getAttemptTimeout() {
    return settings.attemptTimeout();
  }

  byte[] send(Request request) {
    return send(request, computeDeadlineNanos());
  }

  /** Returns the body of a 2xx response. A request with {@code queries} may go to their owner. */
  byte[] send(Request request, long deadlineNanos, Query... queries) {
    Call call =
        new Call(request, null, chooseFirstIndex(queries), deadlineNanos, getAttemptTimeout());
    try {
      return (byte[]) call.run();
    } catch (Exception e) {
      // A token supplier in another JVM language can throw a checked exception.
      if (request.idempotencyKey() != null && call.mayHaveEffect) {
        throw new CommitUnknownException(request.idempotencyKey(), e);
      }
      throw e;
    }
  }

  /**
   * Like {@link #send}, but returns with the response's head, which {@code headTimeout} limits.
   * Beyond the attempt timeout, it waits only for a node that answers its liveness check.
   */
  InputStream openStream(
      Request request, String mediaType, Duration headTimeout, Query... queries) {
    return (InputStream)
        new Call(request, mediaType, chooseFirstIndex(queries), computeDeadlineNanos(), headTimeout)
            .run();
  }

  private int chooseFirstIndex(Query[] queries) {
    return routing == null
        ? preferredIndex
        : routing.chooseUrlIndex(queries).orElse(preferredIndex);
  }

  /**
   * The attempts at one request. Its result is a stream if it has a streamed type, else an array.
   */
  private final class Call {
    private final Request request;
    private int firstIndex;
    private final long deadlineNanos;
    private final @Nullable String streamedType;
    private final boolean checksLiveness;
    private long attemptTimeoutNanos;
    private boolean hasTimedOut;
    private boolean mayHaveEffect;

    Call(
        Request request,
        @Nullable String streamedType,
        int firstIndex,
        long deadlineNanos,
        Duration attemptTimeout) {
      this.streamedType = streamedType;
      checksLiveness = attemptTimeout.compareTo(getAttemptTimeout()) > 0;
      attemptTimeoutNanos = attemptTimeout.toNanos();
      this.deadlineNanos = deadlineNanos;
      this.firstIndex = firstIndex;
      this.request = request;
    }

    Object run() {
      try {
        for (long backoffMillis = MIN_BACKOFF_MILLIS;
            ;
            backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS)) {
          try {
            return tryEachNode();
          } catch (SnaprollException e) {
            if (!isTransient(e) || isPastDeadline()) {
              throw e;
            }
            Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis / 2, backoffMillis));
            if (isPastDeadline()) {
              throw e;
            }
          }
          if (hasTimedOut) {
            attemptTimeoutNanos *= 2;
            hasTimedOut = false;
          }
          firstIndex = preferredIndex;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        mayHaveEffect = true;
        throw new SnaprollException("unavailable", "the thread was interrupted", e);
      }
    }

    private Object tryEachNode() throws InterruptedException {
      SnaprollException failure = null;
      for (int i = 0; i < settings.urls().size() && (i == 0 || !isPastDeadline()); i++) {
        int index = (firstIndex + i) % settings.urls().size();
        try {
          Object body = tryNode(settings.urls().get(index));
          preferredIndex = index;
          return body;
        } catch (SnaprollException e) {
          if (isTransient(e)) {
            failure = e;
            if (routing != null) {
              routing.discardPlacement();
            }
          } else if (lacksRole(e)) {
            failure = requireNonNullElse(failure, e);
          } else {
            throw e;
          }
        }
      }
      throw requireNonNull(failure);
    }

    private boolean isPastDeadline() {
      return System.nanoTime() - deadlineNanos > 0;
    }

    private Object tryNode(URI url) throws InterruptedException {
      // HttpRequest's own timeout ends with the response's head.
      Future<HttpResponse<Object>> pending =
          settings.httpClient().sendAsync(buildRequest(url), this::createBodySubscriber);
      HttpResponse<Object> response;
      try {
        response = awaitResponse(url, pending);
      } catch (ExecutionException | TimeoutException e) {
        Throwable cause =
            e instanceof ExecutionException && e.getCause() != null ? e.getCause() : e;
        hasTimedOut |= e instanceof TimeoutException;
        mayHaveEffect |=
            !(cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException);
        throw new SnaprollException("unavailable", "no response from " + url + ": " + cause, cause);
      } finally {
        pending.cancel(true);
      }
      if (response.statusCode() / 100 == 2) {
        return response.body();
      }
      mayHaveEffect |= response.statusCode() >= 500;
      throw readProblem(url, response);
    }

    private HttpResponse<Object> awaitResponse(URI url, Future<HttpResponse<Object>> pending)
        throws ExecutionException, InterruptedException, TimeoutException {
      long endNanos = System.nanoTime() + attemptTimeoutNanos;
      long intervalNanos = getAttemptTimeout().toNanos();
      while (checksLiveness && endNanos - System.nanoTime() > intervalNanos) {
        try {
          return pending.get(intervalNanos, TimeUnit.NANOSECONDS);
        } catch (TimeoutException e) {
          if (!isLive(url) && !pending.isDone()) {
            throw e;
          }
        }
      }
      return pending.get(endNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }

    private boolean isLive(URI url) throws InterruptedException {
      HttpRequest check =
          HttpRequest.newBuilder(URI.create(url + "/health/live"))
              .timeout(getAttemptTimeout())
              .build();
      try {
        var unused = settings.httpClient().send(check, HttpResponse.BodyHandlers.discarding());
        return true;
      } catch (IOException e) {
        return false;
      }
    }

    private BodySubscriber<Object> createBodySubscriber(HttpResponse.ResponseInfo head) {
      return streamedType != null && head.statusCode() / 100 == 2
          ? BodySubscribers.mapping(BodySubscribers.ofInputStream(), stream -> stream)
          : BodySubscribers.mapping(BodySubscribers.ofByteArray(), bytes -> bytes);
    }

    private HttpRequest buildRequest(URI url) {
      HttpRequest.Builder builder =
          HttpRequest.newBuilder(URI.create(url + request.path()))
              .method(request.method(), BodyPublishers.ofByteArray(request.body()));
      String token = settings.tokenSupplier().get();
      if (token != null) {
        builder.header("Authorization", "Bearer " + token);
      }
      if (streamedType != null) {
        builder.header("Accept", streamedType);
      }
      if (request.idempotencyKey() != null) {
        builder.header("Idempotency-Key", encodeKey(request.idempotencyKey()));
      }
      return builder.build();
    }
  }

  /** HttpClient would trim a key, or replace its characters, and so make two keys equal. */
  private static String encodeKey(String idempotencyKey) {
    if (HEADER_VALUE.matcher(idempotencyKey).matches()) {
      return idempotencyKey;
    }
    ByteBuffer bytes = ByteBuffer.allocate(idempotencyKey.length() * Character.BYTES);
    bytes.asCharBuffer().put(idempotencyKey);
    return UUID.nameUUIDFromBytes(bytes.array()).toString();
  }

  private static boolean isTransient(SnaprollException failure) {
    return failure.code().equals("unavailable") || failure.code().equals("overloaded");
  }

  /** The code alone does not tell a node without the request's role from an unknown name. */
  private static boolean lacksRole(SnaprollException failure) {
    return failure.code().equals("not_found")
        && MISSING_ROLE.matcher(String.valueOf(failure.getMessage())).lookingAt();
  }

  /** A proxy in front of the nodes answers in a format of its own. */
  private static SnaprollException readProblem(URI url, HttpResponse<Object> response) {
    if (response
        .headers()
        .firstValue("Content-Type")
        .orElse("")
        .equals("application/problem+json")) {
      JsonNode problem = Json.MAPPER.readTree((byte[]) response.body());
      return new SnaprollException(
          problem.path("code").asString(), problem.path("detail").asString(), null);
    }
    int status = response.statusCode();
    return new SnaprollException(
        status >= 500 || status == 429 ? "unavailable" : "invalid_request",
        url + " answered with status " + status,
        null);
  }
}
