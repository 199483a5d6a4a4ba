package io.snaproll.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.snaproll.runtime.ThreadPriority;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;
import software.amazon.awssdk.identity.spi.IdentityProvider;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/**
 * Sends the frequent requests with only the SDK's signer and HTTP client. The rest of its pipeline
 * takes two thirds of a small request's processor time; see journal/write-path-on-s3.md.
 *
 * <p>The URL and the region are those of a read that succeeded through the SDK. After any failure
 * the SDK takes over until it succeeds again, so retries and error messages stay there.
 * Thread-safe.
 */
final class S3DirectRequests {
  private static final AwsV4HttpSigner SIGNER = AwsV4HttpSigner.create();
  private static final Supplier<SdkHttpClient> LIVE_CLIENT =
      Suppliers.memoize(() -> S3Clients.createHttpClientBuilder().build());
  private static final Supplier<SdkHttpClient> BACKGROUND_CLIENT =
      Suppliers.memoize(() -> S3Clients.createHttpClientBuilder().build());

  /** Directory buckets and multi-region access points have other signatures, and do not match. */
  private static final Pattern SIGNING_REGION =
      Pattern.compile("^AWS4-HMAC-SHA256 .*/([^/]+)/s3/aws4_request");

  /** {@code content} is null if the object does not exist. */
  record Response(SdkHttpResponse headers, byte @Nullable [] content) {}

  private record Endpoint(SdkHttpRequest template, String bucketPath, String region) {
    SdkHttpRequest.Builder createRequest(SdkHttpMethod method, String objectKey) {
      return template.toBuilder()
          .method(method)
          .encodedPath(bucketPath + SdkHttpUtils.urlEncodeIgnoreSlashes(objectKey));
    }
  }

  private interface Exchange {
    Response send(Endpoint endpoint) throws IOException;
  }

  private static final class UnexpectedStatusException extends IOException {
    private static final long serialVersionUID = 1;

    final int status;

    UnexpectedStatusException(int status) {
      super("the response has status " + status);
      this.status = status;
    }
  }

  private final IdentityProvider<? extends AwsCredentialsIdentity> credentialsProvider;
  private final S3Attempts attempts;
  private final @Nullable Runnable delay;
  private volatile @Nullable Endpoint endpoint;

  /** {@code delay} is as in {@link S3Clients#createClient}. */
  S3DirectRequests(
      IdentityProvider<? extends AwsCredentialsIdentity> credentialsProvider,
      S3Attempts attempts,
      @Nullable Runnable delay) {
    this.attempts = attempts;
    this.delay = delay;
    this.credentialsProvider = credentialsProvider;
  }

  /** Takes a signed request that has read {@code objectKey}. */
  void adoptEndpoint(String objectKey, SdkHttpRequest request) {
    String path = request.encodedPath();
    String encodedKey = SdkHttpUtils.urlEncodeIgnoreSlashes(objectKey);
    Matcher matcher =
        SIGNING_REGION.matcher(request.firstMatchingHeader("Authorization").orElse(""));
    if (matcher.find() && path.endsWith(encodedKey)) {
      endpoint =
          new Endpoint(
              request.toBuilder().clearHeaders().build(),
              path.substring(0, path.length() - encodedKey.length()),
              matcher.group(1));
    }
  }

  /** Returns null if the caller must send the request through the SDK. */
  @Nullable Response tryRead(SdkHttpMethod method, String objectKey, LongConsumer onResponse) {
    return trySendWithoutBody(method, objectKey, Map.of(), 200, onResponse);
  }

  /** Like {@link #tryRead}, with the value of a Range header. */
  @Nullable Response tryReadRange(String objectKey, String range, LongConsumer onResponse) {
    return trySendWithoutBody(
        SdkHttpMethod.GET, objectKey, Map.of("Range", range), 206, onResponse);
  }

  /** Returns false if the caller must send the request through the SDK. */
  boolean tryDelete(String objectKey) {
    return trySendWithoutBody(SdkHttpMethod.DELETE, objectKey, Map.of(), 204, _ -> {}) != null;
  }

  /**
   * Returns false if the caller must send the request through the SDK; the write may have happened.
   * {@code onSent} is as in {@link S3Bucket#putObject}.
   */
  boolean tryWrite(String objectKey, Map<String, String> headers, byte[] content, Runnable onSent) {
    Response response =
        trySend(
            current -> {
              SdkHttpRequest.Builder request =
                  current
                      .createRequest(SdkHttpMethod.PUT, objectKey)
                      .putHeader("Content-Length", Integer.toString(content.length))
                      .putHeader("Content-Type", "application/octet-stream")
                      .putHeader("x-amz-checksum-crc32", formatChecksum(content));
              headers.forEach(request::putHeader);
              ExecutableHttpRequest call =
                  prepareRequest(
                      signRequest(
                          current, request.build(), () -> new ByteArrayInputStream(content)),
                      S3Bucket.wrapContent(content, onSent).contentStreamProvider());
              CompletableFuture<Boolean> completion = new CompletableFuture<>();
              var _ =
                  completion
                      .completeOnTimeout(
                          false,
                          S3Clients.computeUploadTimeout(content.length).toMillis(),
                          MILLISECONDS)
                      .thenAccept(
                          isInTime -> {
                            if (!isInTime) {
                              call.abort();
                            }
                          });
              try {
                return sendRequest(call, 200, _ -> {});
              } finally {
                completion.complete(true);
              }
            });
    return response != null
        && response.headers().isSuccessful()
        && response.headers().firstMatchingHeader("ETag").isPresent();
  }

  private @Nullable Response trySendWithoutBody(
      SdkHttpMethod method,
      String objectKey,
      Map<String, String> headers,
      int expectedStatus,
      LongConsumer onResponse) {
    return trySend(
        current -> {
          SdkHttpRequest.Builder request = current.createRequest(method, objectKey);
          headers.forEach(request::putHeader);
          SdkHttpRequest signed = signRequest(current, request.build(), null);
          return sendRequest(prepareRequest(signed, null), expectedStatus, onResponse);
        });
  }

  private @Nullable Response trySend(Exchange exchange) {
    Endpoint current = endpoint;
    if (current == null) {
      return null;
    }
    try {
      return sendAttempt(exchange, current);
    } catch (IOException | RuntimeException e) {
      endpoint = null;
      return null;
    }
  }

  private Response sendAttempt(Exchange exchange, Endpoint current) throws IOException {
    S3Attempts.Attempt attempt = attempts.startAttempt();
    int status = S3Attempts.NO_RESPONSE;
    try {
      Response response = exchange.send(current);
      status = response.headers().statusCode();
      return response;
    } catch (UnexpectedStatusException e) {
      // A missing key is no exception here.
      status = e.status == 404 ? S3Attempts.NO_RESPONSE : e.status;
      throw e;
    } finally {
      attempt.recordStatus(status);
    }
  }

  private static String formatChecksum(byte[] content) {
    return Base64.getEncoder()
        .encodeToString(Ints.toByteArray(Hashing.crc32().hashBytes(content).asInt()));
  }

  private SdkHttpRequest signRequest(
      Endpoint current, SdkHttpRequest request, @Nullable ContentStreamProvider body) {
    AwsCredentialsIdentity credentials = credentialsProvider.resolveIdentity().join();
    return SIGNER
        .sign(
            signing ->
                signing
                    .identity(credentials)
                    .request(request)
                    .payload(body)
                    .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3")
                    .putProperty(AwsV4HttpSigner.REGION_NAME, current.region())
                    .putProperty(AwsV4HttpSigner.DOUBLE_URL_ENCODE, false)
                    .putProperty(AwsV4HttpSigner.NORMALIZE_PATH, false))
        .request();
  }

  private static ExecutableHttpRequest prepareRequest(
      SdkHttpRequest request, @Nullable ContentStreamProvider body) {
    return (ThreadPriority.isBackgroundThread() ? BACKGROUND_CLIENT : LIVE_CLIENT)
        .get()
        .prepareRequest(
            HttpExecuteRequest.builder().request(request).contentStreamProvider(body).build());
  }

  private Response sendRequest(
      ExecutableHttpRequest request, int expectedStatus, LongConsumer onResponse)
      throws IOException {
    HttpExecuteResponse response = request.call();
    if (delay != null) {
      delay.run();
    }
    SdkHttpResponse headers = response.httpResponse();
    try (InputStream body = response.responseBody().orElse(null)) {
      int length = Integer.parseInt(headers.firstMatchingHeader("Content-Length").orElse("0"));
      onResponse.accept(length);
      byte[] content = body == null ? new byte[0] : readBody(body, length);
      if (headers.statusCode() == expectedStatus) {
        return new Response(headers, content);
      }
      if (headers.statusCode() == 404
          && new String(content, UTF_8).contains("<Code>NoSuchKey</Code>")) {
        return new Response(headers, null);
      }
      throw new UnexpectedStatusException(headers.statusCode());
    }
  }

  /** {@code length} is 0 for a chunked body. Only a known length spares the copy of each byte. */
  private static byte[] readBody(InputStream body, int length) throws IOException {
    if (length == 0) {
      return body.readAllBytes();
    }
    byte[] content = new byte[length];
    ByteStreams.readFully(body, content);
    return content;
  }
}
