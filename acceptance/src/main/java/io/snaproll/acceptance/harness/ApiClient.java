package io.snaproll.acceptance.harness;

import static com.google.common.util.concurrent.Uninterruptibles.getUninterruptibly;
import static java.util.Objects.requireNonNull;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A thread-safe HTTP client for one node. A transport failure is a {@link Response} too. */
public final class ApiClient implements AutoCloseable {
  public static final String JSON_LINES = "application/x-ndjson";

  private final String url;
  private final @Nullable String token;
  private final HttpClient httpClient =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  public ApiClient(int port) {
    this(port, null);
  }

  ApiClient(int port, @Nullable String token) {
    this("http://127.0.0.1:" + port, token);
  }

  /** Every request carries {@code token}, if there is one, as its bearer token. */
  public ApiClient(String url, @Nullable String token) {
    this.url = url;
    this.token = token;
  }

  /** Repeats {@code request} until its status is not retryable or the default timeout elapses. */
  public static Response retryRequest(Supplier<Response> request) {
    long deadlineMillis = Waiting.getMonotonicMillis() + Waiting.DEFAULT_TIMEOUT.toMillis();
    Response response = request.get();
    while (Response.isRetryable(response.status())
        && Waiting.getMonotonicMillis() < deadlineMillis) {
      Waiting.sleepMillis(100);
      response = request.get();
    }
    return response;
  }

  public String getUrl() {
    return url;
  }

  @Nullable String getToken() {
    return token;
  }

  public boolean isReady() {
    return sendJson("GET", "/health/ready", "", Duration.ofSeconds(5)).status() == 200;
  }

  /** Sends a GET request, with retries. */
  public Response getPath(String path) {
    return sendWithRetries("GET", path, "");
  }

  /** Queries a rollup, with retries; {@code query} is a view name and its parameters. */
  public Response queryRollup(String query) {
    return getPath("/v1/rollups/" + query);
  }

  /** Posts JSON Lines under a new idempotency key, with retries. */
  public Response postEvents(String path, String jsonLines) {
    return postBody(path, BodyPublishers.ofString(jsonLines), Map.of("Content-Type", JSON_LINES));
  }

  /** Posts events with retries, under a new idempotency key unless {@code headers} has one. */
  public Response postBody(String path, BodyPublisher body, Map<String, String> headers) {
    Map<String, String> allHeaders = new HashMap<>(headers);
    allHeaders.putIfAbsent("Idempotency-Key", UUID.randomUUID().toString());
    return retryRequest(() -> sendRequest("POST", path, body, allHeaders, Waiting.DEFAULT_TIMEOUT));
  }

  public Response sendWithRetries(String method, String path, String json) {
    return retryRequest(() -> sendJson(method, path, json, Waiting.DEFAULT_TIMEOUT));
  }

  /** Sends one request; an empty {@code json} means no body. */
  public Response sendJson(String method, String path, String json, Duration timeout) {
    return json.isEmpty()
        ? sendRequest(method, path, BodyPublishers.noBody(), Map.of(), timeout)
        : sendRequest(
            method,
            path,
            BodyPublishers.ofString(json),
            Map.of("Content-Type", "application/json"),
            timeout);
  }

  /** Sends one request; {@code timeout} covers the response body too. */
  public Response sendRequest(
      String method,
      String path,
      BodyPublisher body,
      Map<String, String> headers,
      Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path)).method(method, body);
    headers.forEach(request::header);
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    CompletableFuture<HttpResponse<String>> future =
        httpClient.sendAsync(request.build(), BodyHandlers.ofString());
    try {
      HttpResponse<String> response = requireNonNull(getUninterruptibly(future, timeout));
      return new Response(response.statusCode(), response.headers(), response.body());
    } catch (ExecutionException | TimeoutException e) {
      future.cancel(true);
      return new Response(
          Response.NO_RESPONSE, HttpHeaders.of(Map.of(), (_, _) -> true), e.toString());
    }
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
  }
}
