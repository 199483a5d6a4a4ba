package io.snaproll.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * An object store under a prefix of an S3 bucket. S3 shows an object only once it is durable, and
 * reads and listings see every completed write. Only the error code NoSuchKey means that an object
 * does not exist: a missing bucket, a refusal or a proxy's 404 is an IOException.
 */
final class S3Store implements ObjectStore {
  /** Longer than any upload takes, since aborting a running one fails it. */
  private static final Duration INCOMPLETE_UPLOAD_MAX_AGE = Duration.ofHours(6);

  private static final String WRITE_ID = "write-id";
  private static final int PRECONDITION_FAILED = 412;

  private final S3Client client;
  private final S3Location location;
  private final String bucket;
  private final S3Transfers transfers;

  S3Store(S3Client client, S3Location location) {
    this.client = client;
    this.location = location;
    bucket = location.bucket();
    transfers = new S3Transfers(client, bucket);
  }

  /** Sends no request. */
  static S3Store open(String uri) {
    S3Location location = S3Location.parse(uri);
    try {
      return new S3Store(S3Clients.createBuilder().build(), location);
    } catch (SdkClientException e) {
      throw new IllegalArgumentException(
          "--lake %s: %s".formatted(uri, S3Errors.describeClientFailure(e)), e);
    }
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    run(
        "write",
        key,
        objectKey -> transfers.putObject(PutObjectRequest.builder().key(objectKey), content));
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    try (InputStream content = Files.newInputStream(source)) {
      run("write", key, objectKey -> transfers.upload(objectKey, content));
    }
  }

  @Override
  public void putParts(String key, PartSource source) throws IOException {
    run("write", key, objectKey -> transfers.upload(objectKey, new PartInputStream(source)));
  }

  /**
   * A retry after a lost response is refused because of its own first attempt. So each call marks
   * its object with a random id, and a refusal counts only if the object has another one.
   */
  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    String writeId = UUID.randomUUID().toString();
    return call(
        "create",
        key,
        objectKey -> {
          try {
            transfers.putObject(
                PutObjectRequest.builder()
                    .key(objectKey)
                    .ifNoneMatch("*")
                    .metadata(Map.of(WRITE_ID, writeId)),
                content);
            return true;
          } catch (S3Exception e) {
            if (e.statusCode() != PRECONDITION_FAILED) {
              throw e;
            }
            var existing = client.headObject(request -> request.bucket(bucket).key(objectKey));
            return writeId.equals(existing.metadata().get(WRITE_ID));
          }
        });
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    return read(key, null);
  }

  @Override
  public byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    // HTTP has no empty range, and S3 answers an invalid one with the whole object.
    byte[] content = read(key, S3Transfers.formatRange(offset, Math.max(length, 1)));
    return content != null && length == 0 ? new byte[0] : content;
  }

  @Override
  public byte @Nullable [] getDurable(String key) throws IOException {
    return get(key);
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    return call(
        "read",
        key,
        objectKey -> {
          try {
            transfers.download(objectKey, target);
            return true;
          } catch (NoSuchKeyException e) {
            return false;
          }
        });
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return call(
        "list",
        prefix,
        objectPrefix ->
            client
                .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(objectPrefix))
                .contents()
                .stream()
                .map(object -> object.key().substring(location.prefix().length()))
                // A directory bucket lists in no order.
                .sorted()
                .toList());
  }

  @Override
  public void delete(String key) throws IOException {
    run(
        "delete",
        key,
        objectKey -> client.deleteObject(request -> request.bucket(bucket).key(objectKey)));
  }

  @Override
  public void discardIncompleteWrites() throws IOException {
    abortUploadsBefore(Instant.now().minus(INCOMPLETE_UPLOAD_MAX_AGE));
  }

  /** Lists the uploads of the whole bucket, because MinIO takes a prefix for a complete key. */
  void abortUploadsBefore(Instant cutoff) throws IOException {
    run(
        "abort the incomplete uploads in",
        "",
        prefix -> {
          for (MultipartUpload upload :
              client.listMultipartUploadsPaginator(request -> request.bucket(bucket)).uploads()) {
            if (upload.key().startsWith(prefix) && upload.initiated().isBefore(cutoff)) {
              try {
                transfers.abortUpload(upload.key(), upload.uploadId());
              } catch (NoSuchUploadException e) {
                // It has ended since the listing.
              }
            }
          }
        });
  }

  @Override
  public String locate(String key) {
    return location.toUri(key);
  }

  private byte @Nullable [] read(String key, @Nullable String range) throws IOException {
    try {
      return client
          .getObjectAsBytes(
              request -> request.bucket(bucket).key(location.toObjectKey(key)).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException e) {
      return null;
    } catch (SdkException e) {
      if (e instanceof S3Exception failure && S3Transfers.isRangeAfterEnd(failure)) {
        return new byte[0];
      }
      throw S3Errors.convertFailure("read", locate(key), e);
    }
  }

  private interface Request<T> {
    T send(String objectKey) throws IOException;
  }

  private interface VoidRequest {
    void send(String objectKey) throws IOException;
  }

  private <T> T call(String operation, String key, Request<T> request) throws IOException {
    try {
      return request.send(location.toObjectKey(key));
    } catch (SdkException e) {
      throw S3Errors.convertFailure(operation, locate(key), e);
    }
  }

  private void run(String operation, String key, VoidRequest request) throws IOException {
    call(
        operation,
        key,
        objectKey -> {
          request.send(objectKey);
          return true;
        });
  }
}
