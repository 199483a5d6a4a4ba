package io.snaproll.store;

import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttribute;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointProvider;

/** The connections and timeouts of requests to S3, whose retries are in {@link S3Attempts}. */
final class S3Clients {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration BASE_UPLOAD_TIMEOUT = Duration.ofSeconds(5);
  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 256 << 10;

  /** Short, because a request on a connection that the server has closed needs a retry. */
  private static final Duration MAX_IDLE_TIME = Duration.ofSeconds(10);

  private static final ExecutionAttribute<Consumer<SdkHttpRequest>> SUCCESS_LISTENER =
      new ExecutionAttribute<>("SnaprollSuccessListener");

  private record SuccessInterceptor() implements ExecutionInterceptor {
    @Override
    public void afterExecution(Context.AfterExecution context, ExecutionAttributes attributes) {
      attributes
          .getOptionalAttribute(SUCCESS_LISTENER)
          .ifPresent(listener -> listener.accept(context.httpRequest()));
    }
  }

  private record DelayInterceptor(Runnable delay) implements ExecutionInterceptor {
    @Override
    public void afterTransmission(
        Context.AfterTransmission context, ExecutionAttributes attributes) {
      delay.run();
    }
  }

  private S3Clients() {}

  /**
   * Takes the endpoint, region and credentials from the SDK's standard settings.
   *
   * @param delay runs before each response, to imitate a distant endpoint
   */
  static S3Client createClient(@Nullable Runnable delay) {
    S3Client client;
    try {
      client = createBuilder(delay).build();
    } catch (RuntimeException e) {
      // The SDK reports an endpoint without a scheme with a NullPointerException.
      throw new IllegalArgumentException(
          "the AWS settings are invalid: " + S3Errors.describeClientFailure(e), e);
    }
    URI endpoint = client.serviceClientConfiguration().endpointOverride().orElse(null);
    if (endpoint != null && !endpoint.toString().matches("https?://.+")) {
      throw new IllegalArgumentException(S3Errors.MALFORMED_ENDPOINT);
    }
    return client;
  }

  /** Returns a client with its own connections. It repeats no lookup, which could fail. */
  static S3Client copyClient(S3Client client, @Nullable Runnable delay) {
    var configuration = client.serviceClientConfiguration();
    return createBuilder(delay)
        .region(configuration.region())
        .credentialsProvider(configuration.credentialsProvider())
        .build();
  }

  /**
   * The pool has no limit of its own: each request blocks a thread, so threads bound the
   * connections, and no request queues for one.
   */
  static Apache5HttpClient.Builder createHttpClientBuilder() {
    return Apache5HttpClient.builder()
        .maxConnections(Integer.MAX_VALUE)
        .connectionTimeout(CONNECT_TIMEOUT)
        .socketTimeout(READ_TIMEOUT)
        .connectionMaxIdleTime(MAX_IDLE_TIME)
        .expectContinueEnabled(false);
  }

  static S3ClientBuilder createBuilder(@Nullable Runnable delay) {
    return S3Client.builder()
        .httpClientBuilder(createHttpClientBuilder())
        .endpointProvider(createEndpointProvider())
        .overrideConfiguration(
            configuration -> {
              configuration.retryStrategy(AwsRetryStrategy.doNotRetry());
              configuration.addExecutionInterceptor(new SuccessInterceptor());
              if (delay != null) {
                configuration.addExecutionInterceptor(new DelayInterceptor(delay));
              }
            });
  }

  /** A socket has no write timeout, so each attempt to upload gets a deadline. */
  static Consumer<AwsRequestOverrideConfiguration.Builder> limitUploadTime(long sizeBytes) {
    return configuration -> configuration.apiCallAttemptTimeout(computeUploadTimeout(sizeBytes));
  }

  static Duration computeUploadTimeout(long sizeBytes) {
    return BASE_UPLOAD_TIMEOUT.plusSeconds(sizeBytes / MIN_UPLOAD_BYTES_PER_SECOND);
  }

  /** Passes the signed HTTP request to {@code listener} if it succeeds. */
  static Consumer<AwsRequestOverrideConfiguration.Builder> reportSuccess(
      Consumer<SdkHttpRequest> listener) {
    return configuration -> configuration.putExecutionAttribute(SUCCESS_LISTENER, listener);
  }

  /** Only AWS is sure to have a DNS name for each bucket, so other endpoints get it in the path. */
  private static S3EndpointProvider createEndpointProvider() {
    S3EndpointProvider standard = S3EndpointProvider.defaultProvider();
    return parameters ->
        standard.resolveEndpoint(
            parameters.endpoint() == null
                ? parameters
                : parameters.toBuilder().forcePathStyle(true).build());
  }
}
