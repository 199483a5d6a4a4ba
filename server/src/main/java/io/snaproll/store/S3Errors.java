package io.snaproll.store;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Turns the SDK's unchecked exceptions into IOExceptions of one line that name the remedy. */
final class S3Errors {
  static final String MALFORMED_ENDPOINT = "AWS_ENDPOINT_URL must start with http:// or https://";

  private S3Errors() {}

  static boolean hasCode(@Nullable Throwable failure, String errorCode) {
    return failure instanceof S3Exception response
        && errorCode.equals(response.awsErrorDetails().errorCode());
  }

  /** The SDK gives every 404 to a HEAD this code, although only a body can name the key. */
  static boolean namesMissingKey(RuntimeException failure) {
    SdkBytes body =
        failure instanceof S3Exception response ? response.awsErrorDetails().rawResponse() : null;
    return hasCode(failure, "NoSuchKey") && body != null && body.asByteArrayUnsafe().length > 0;
  }

  /** Returns whether a read failed because its range starts at or after the object's end. */
  static boolean isRangeAfterEnd(IOException failure) {
    return hasCode(failure.getCause(), "InvalidRange");
  }

  static IOException convertFailure(String operation, String uri, RuntimeException failure) {
    String reason =
        failure instanceof S3Exception response
            ? describeResponse(response)
            : describeClientFailure(failure);
    return new IOException("cannot %s %s: %s".formatted(operation, uri, reason), failure);
  }

  private static String describeResponse(S3Exception failure) {
    AwsErrorDetails details = failure.awsErrorDetails();
    String code = details.errorCode() == null ? "" : details.errorCode();
    String reason =
        switch (code) {
          case "NoSuchBucket" -> "the bucket does not exist; create it first";
          case "InvalidAccessKeyId", "SignatureDoesNotMatch", "ExpiredToken", "InvalidToken" ->
              "the credentials were refused; check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and"
                  + " AWS_SESSION_TOKEN, or the profile";
          case "AccessDenied" ->
              "access is denied; docs/operations.md lists the required permissions";
          case "PermanentRedirect", "AuthorizationHeaderMalformed" ->
              "the bucket is in another region; set AWS_REGION to "
                  + details
                      .sdkHttpResponse()
                      .firstMatchingHeader("x-amz-bucket-region")
                      .orElse("it");
          default -> details.errorMessage() == null ? "no error message" : details.errorMessage();
        };
    return "%s (%s)".formatted(reason, ("HTTP " + failure.statusCode() + " " + code).strip());
  }

  /** The SDK's message for a missing setting lists every provider, in over 1,000 characters. */
  static String describeClientFailure(RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.startsWith("Unable to load credentials from any")) {
      return "no credentials were found; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or"
          + " AWS_PROFILE";
    }
    if (message.startsWith("Unable to load region from any")) {
      return "no region was found; set AWS_REGION";
    }
    return message.startsWith("The URI scheme of endpointOverride")
        ? MALFORMED_ENDPOINT
        : message.lines().findFirst().orElse("");
  }
}
