package io.snaproll.store;

import com.google.common.base.Strings;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * The S3 requests that a store needs, with keys relative to its prefix and IOExceptions for
 * failures. Only the error code NoSuchKey means that an object does not exist: a missing bucket, a
 * refusal or a proxy's 404 is a failure. Thread-safe.
 */
record S3Bucket(S3Traffic traffic, S3Location location) {
  /** The metadata key of a random id by which a write recognizes its own object. */
  static final String WRITE_ID = "write-id";

  record Upload(String key, String id) {}

  /** Sends live and background requests through one connection pool. */
  S3Bucket(S3Client client, S3Location location) {
    this(new S3Traffic(client, () -> client), location);
  }

  /** Returns false if S3 refused the write because of a condition in {@code request}. */
  boolean putObject(String key, PutObjectRequest.Builder request, byte[] content)
      throws IOException {
    return putObject(key, request, content, () -> {});
  }

  /** Runs {@code onSent} each time that an attempt has taken the last byte of {@code content}. */
  boolean putObject(String key, PutObjectRequest.Builder request, byte[] content, Runnable onSent)
      throws IOException {
    request
        .bucket(location.bucket())
        .key(location.toObjectKey(key))
        .overrideConfiguration(S3Clients.limitUploadTime(content.length));
    return sendUnless(
            "PreconditionFailed",
            "write",
            key,
            () ->
                requireField(
                    "ETag",
                    traffic
                        .getClient()
                        .putObject(request.build(), wrapContent(content, onSent))
                        .eTag()))
        != null;
  }

  /** Returns null if {@code key} does not exist. A retry calls {@code reader} again. */
  <T> @Nullable T getObject(
      String key,
      GetObjectRequest.Builder request,
      ResponseTransformer<GetObjectResponse, T> reader)
      throws IOException {
    request.bucket(location.bucket()).key(location.toObjectKey(key));
    return sendUnless(
        "NoSuchKey", "read", key, () -> traffic.getClient().getObject(request.build(), reader));
  }

  /** Returns the metadata of an object, which must exist. */
  HeadObjectResponse headObject(String key) throws IOException {
    HeadObjectRequest request =
        HeadObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.toObjectKey(key))
            .build();
    return send("read", key, () -> traffic.getClient().headObject(request));
  }

  /** Returns whether an object, which must exist, was written with {@code writeId}. */
  boolean hasWriteId(String key, String writeId) throws IOException {
    return writeId.equals(headObject(key).metadata().get(WRITE_ID));
  }

  /** Sends a request for each 1,000 keys. */
  List<String> listKeys(String prefix, Predicate<String> filter) throws IOException {
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(location.bucket())
            .prefix(location.toObjectKey(prefix));
    List<String> keys = new ArrayList<>();
    while (true) {
      ListObjectsV2Response page =
          send(
              "list",
              prefix,
              () -> checkListing(traffic.getClient().listObjectsV2(request.build())));
      page.contents().stream()
          .map(object -> location.toKey(object.key()))
          .filter(filter)
          .forEach(keys::add);
      if (Strings.isNullOrEmpty(page.nextContinuationToken())) {
        return keys;
      }
      request.continuationToken(page.nextContinuationToken());
    }
  }

  void deleteObject(String key) throws IOException {
    send(
        "delete",
        key,
        () ->
            traffic
                .getClient()
                .deleteObject(
                    request -> request.bucket(location.bucket()).key(location.toObjectKey(key))));
  }

  Upload createUpload(String key, String writeId) throws IOException {
    CreateMultipartUploadRequest request =
        CreateMultipartUploadRequest.builder()
            .bucket(location.bucket())
            .key(location.toObjectKey(key))
            .metadata(Map.of(WRITE_ID, writeId))
            .checksumAlgorithm(ChecksumAlgorithm.CRC32)
            .build();
    return new Upload(
        key,
        send(
            "write",
            key,
            () ->
                requireField(
                    "UploadId", traffic.getClient().createMultipartUpload(request).uploadId())));
  }

  CompletedPart uploadPart(Upload upload, int partNumber, byte[] content) throws IOException {
    UploadPartRequest request =
        UploadPartRequest.builder()
            .bucket(location.bucket())
            .key(location.toObjectKey(upload.key()))
            .uploadId(upload.id())
            .partNumber(partNumber)
            .checksumAlgorithm(ChecksumAlgorithm.CRC32)
            .overrideConfiguration(S3Clients.limitUploadTime(content.length))
            .build();
    return send(
        "write",
        upload.key(),
        () -> {
          var response = traffic.getClient().uploadPart(request, wrapContent(content, () -> {}));
          return CompletedPart.builder()
              .partNumber(partNumber)
              .eTag(requireField("ETag", response.eTag()))
              .checksumCRC32(response.checksumCRC32())
              .build();
        });
  }

  /** S3 sends the status 200 before it assembles the object, so only the body confirms that. */
  void completeUpload(Upload upload, List<CompletedPart> parts) throws IOException {
    CompleteMultipartUploadRequest request =
        CompleteMultipartUploadRequest.builder()
            .bucket(location.bucket())
            .key(location.toObjectKey(upload.key()))
            .uploadId(upload.id())
            .multipartUpload(completed -> completed.parts(parts))
            .build();
    send(
        "write",
        upload.key(),
        () -> requireField("ETag", traffic.getClient().completeMultipartUpload(request).eTag()));
  }

  /** Does nothing if the upload has ended. */
  void abortUpload(Upload upload) throws IOException {
    sendUnless(
        "NoSuchUpload",
        "abort the upload of",
        upload.key(),
        () ->
            traffic
                .getClient()
                .abortMultipartUpload(
                    request ->
                        request
                            .bucket(location.bucket())
                            .key(location.toObjectKey(upload.key()))
                            .uploadId(upload.id())));
  }

  /** Filters the uploads of the whole bucket, because MinIO takes a prefix for a complete key. */
  List<Upload> listUploadsBefore(Instant cutoff) throws IOException {
    var pages =
        traffic
            .getClient()
            .listMultipartUploadsPaginator(request -> request.bucket(location.bucket()));
    return send(
        "list the incomplete uploads in",
        "",
        () ->
            pages.uploads().stream()
                .filter(upload -> upload.key().startsWith(location.prefix()))
                .filter(upload -> upload.initiated().isBefore(cutoff))
                .map(upload -> new Upload(location.toKey(upload.key()), upload.uploadId()))
                .toList());
  }

  /** A credential provider that fails throws unchecked exceptions of any type. */
  private <T> T send(String operation, String key, Supplier<T> request) throws IOException {
    try {
      return traffic.getAttempts().sendWithRetries(request);
    } catch (RuntimeException e) {
      throw S3Errors.convertFailure(operation, location.toUri(key), e);
    }
  }

  /** Returns null if S3 answers with {@code errorCode}. */
  private <T> @Nullable T sendUnless(
      String errorCode, String operation, String key, Supplier<T> request) throws IOException {
    try {
      return send(operation, key, request);
    } catch (IOException e) {
      if (S3Errors.hasCode(e.getCause(), errorCode)) {
        return null;
      }
      throw e;
    }
  }

  /** The SDK takes any XML document, such as a proxy's welcome page, for an empty listing. */
  private static ListObjectsV2Response checkListing(ListObjectsV2Response page) {
    if (page.isTruncated() == null) {
      throw SdkClientException.create("the response is not a listing; check AWS_ENDPOINT_URL");
    }
    if (page.isTruncated()) {
      requireField("NextContinuationToken", page.nextContinuationToken());
    }
    return page;
  }

  /**
   * The SDK takes an empty response for a success whose fields are null. The request is retried.
   */
  @CanIgnoreReturnValue
  private static String requireField(String name, @Nullable String value) {
    if (value == null || value.isEmpty()) {
      throw RetryableException.create("the response has no " + name);
    }
    return value;
  }

  /** {@link RequestBody#fromBytes} would copy the array. */
  static RequestBody wrapContent(byte[] content, Runnable onSent) {
    return RequestBody.fromContentProvider(
        () -> new ContentStream(content, onSent), content.length, "application/octet-stream");
  }

  private static final class ContentStream extends FilterInputStream {
    private final Runnable onEnd;

    ContentStream(byte[] content, Runnable onEnd) {
      super(new ByteArrayInputStream(content));
      this.onEnd = onEnd;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int byteCount = super.read(target, offset, length);
      if (byteCount > 0 && available() == 0) {
        onEnd.run();
      }
      return byteCount;
    }
  }
}
