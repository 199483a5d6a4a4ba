package io.snaproll.store;

import io.snaproll.runtime.ThreadPriority;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import javax.xml.stream.XMLStreamException;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.retries.api.AcquireInitialTokenRequest;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.retries.api.RefreshRetryTokenRequest;
import software.amazon.awssdk.retries.api.RefreshRetryTokenResponse;
import software.amazon.awssdk.retries.api.RetryStrategy;
import software.amazon.awssdk.retries.api.RetryToken;
import software.amazon.awssdk.retries.api.TokenAcquisitionFailedException;

/**
 * Every HTTP request to S3 passes through here, and waits for a {@link FailureBudget}. Background
 * threads have a smaller budget of their own, and send one request in each interval of {@link
 * Throttling}, so they leave a throttled store to the commits.
 *
 * <p>The SDK's strategy decides which failures are retried, and after what delay. Its own loop is
 * off, because it would count the wait for the budget toward an attempt's timeout, and its retry
 * quota would neither hold back first attempts nor see {@link S3DirectRequests}. Thread-safe.
 */
final class S3Attempts {
  /** The status of an attempt that got no complete response, or none from the bucket. */
  static final int NO_RESPONSE = 0;

  static final int LIVE_FAILURES_PER_SECOND = 10;

  private static final double LIVE_FAILURES_PER_SUCCESS = 0.5;
  private static final int BACKGROUND_FAILURES_PER_SECOND = 2;
  private static final double BACKGROUND_FAILURES_PER_SUCCESS = 0.1;
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final BackoffStrategy BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(25), Duration.ofSeconds(1));
  private static final BackoffStrategy THROTTLED_BACKOFF =
      BackoffStrategy.exponentialDelay(Duration.ofMillis(100), Duration.ofSeconds(1));

  /** One HTTP request, which its sender ends exactly once. */
  interface Attempt {
    void recordStatus(int status);
  }

  private final FailureBudget liveBudget =
      new FailureBudget(System::nanoTime, LIVE_FAILURES_PER_SECOND, LIVE_FAILURES_PER_SUCCESS);
  private final FailureBudget backgroundBudget =
      new FailureBudget(
          System::nanoTime, BACKGROUND_FAILURES_PER_SECOND, BACKGROUND_FAILURES_PER_SUCCESS);
  private final Throttling throttling = new Throttling(System::nanoTime);
  private final RetryStrategy strategy =
      AwsRetryStrategy.standardRetryStrategy().toBuilder()
          .maxAttempts(MAX_ATTEMPT_COUNT)
          .circuitBreakerEnabled(false)
          .backoffStrategy(BACKOFF)
          .throttlingBackoffStrategy(THROTTLED_BACKOFF)
          .retryOnException(failure -> S3Errors.hasCode(failure, "ConditionalRequestConflict"))
          // The XML parser hides the IOException of a truncated response.
          .retryOnException(failure -> failure.getCause() instanceof XMLStreamException)
          .build();

  long getBatchIntervalMillis() {
    return throttling.getIntervalMillis();
  }

  Attempt startAttempt() throws InterruptedIOException {
    FailureBudget budget = ThreadPriority.isBackgroundThread() ? backgroundBudget : liveBudget;
    if (ThreadPriority.isBackgroundThread()) {
      sleepFor(Duration.ofNanos(throttling.reserveTurnNanos()));
    }
    FailureBudget.Permit permit = budget.acquirePermit();
    return status -> {
      budget.releasePermit(permit, isFailure(status));
      throttling.recordResponse(status == 429 || status == 503);
    };
  }

  /** Repeats a call of the SDK, and throws the exception of its last attempt. */
  <T> T sendWithRetries(Supplier<T> request) throws InterruptedIOException {
    RetryToken token =
        strategy.acquireInitialToken(AcquireInitialTokenRequest.create("s3")).token();
    while (true) {
      try {
        return sendOnce(request);
      } catch (RuntimeException failure) {
        token = awaitRetry(token, failure);
      }
    }
  }

  /** A missing key, a lost race, an unmet condition and a range after the end are usual answers. */
  private static boolean isFailure(int status) {
    return status / 100 != 2 && status != 404 && status != 409 && status != 412 && status != 416;
  }

  private <T> T sendOnce(Supplier<T> request) throws InterruptedIOException {
    Attempt attempt = startAttempt();
    int status = NO_RESPONSE;
    try {
      T result = request.get();
      status = 200;
      return result;
    } catch (SdkServiceException e) {
      status = e.statusCode() == 404 && !S3Errors.namesMissingKey(e) ? NO_RESPONSE : e.statusCode();
      throw e;
    } finally {
      attempt.recordStatus(status);
    }
  }

  private RetryToken awaitRetry(RetryToken token, RuntimeException failure)
      throws InterruptedIOException {
    try {
      RefreshRetryTokenResponse retry =
          strategy.refreshRetryToken(
              RefreshRetryTokenRequest.builder().token(token).failure(failure).build());
      sleepFor(retry.delay());
      return retry.token();
    } catch (TokenAcquisitionFailedException _) {
      throw failure;
    }
  }

  private static void sleepFor(Duration delay) throws InterruptedIOException {
    try {
      TimeUnit.NANOSECONDS.sleep(delay.toNanos());
    } catch (InterruptedException e) {
      throw RequestThreads.restoreInterrupt();
    }
  }
}
