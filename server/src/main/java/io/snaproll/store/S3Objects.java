package io.snaproll.store;

import static io.snaproll.store.S3Bucket.WRITE_ID;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Reads and writes objects that fit in memory, by {@link S3DirectRequests} if possible.
 * Thread-safe.
 */
final class S3Objects {
  record StoredObject(byte[] content, @Nullable String eTag) {}

  private static final int ESTIMATED_OBJECT_BYTES = 128 << 10;

  private final S3Bucket bucket;
  private final S3DirectRequests directRequests;

  S3Objects(S3Bucket bucket, @Nullable Runnable delay) {
    this.bucket = bucket;
    directRequests =
        new S3DirectRequests(
            bucket.traffic().getClient().serviceClientConfiguration().credentialsProvider(),
            bucket.traffic().getAttempts(),
            delay);
  }

  /** Returns null if {@code key} does not exist. */
  @Nullable StoredObject readObject(String key) throws IOException {
    return bucket
        .traffic()
        .sendRead(ESTIMATED_OBJECT_BYTES, onResponse -> sendGet(key, onResponse));
  }

  @Nullable StoredObject readRange(String key, long offset, int length) throws IOException {
    return bucket
        .traffic()
        .sendRead(length, onResponse -> sendRangeGet(key, offset, length, onResponse));
  }

  /** Returns the headers of an object, which must exist. */
  SdkHttpResponse readHeaders(String key) throws IOException {
    return requireNonNull(bucket.traffic().sendRead(0, _ -> sendHead(key)));
  }

  void writeObject(String key, byte[] content, Runnable onSent) throws IOException {
    StoreRequest<Boolean> write =
        () ->
            directRequests.tryWrite(bucket.location().toObjectKey(key), Map.of(), content, onSent)
                || bucket.putObject(key, PutObjectRequest.builder(), content, onSent);
    if (key.startsWith(ObjectStore.WRITE_ONCE_PREFIX)) {
      bucket.traffic().sendRepeatableWrite(content.length, write);
    } else {
      write.send();
    }
  }

  /**
   * A hedge, or a retry after a lost response, is refused because of its own first attempt. So each
   * call labels its object with a random id, and a refusal counts only if the object has another
   * one.
   */
  boolean writeIfAbsent(String key, byte[] content) throws IOException {
    String writeId = UUID.randomUUID().toString();
    return bucket
        .traffic()
        .sendRepeatableWrite(content.length, () -> sendConditionalPut(key, content, writeId));
  }

  void deleteObject(String key) throws IOException {
    if (!directRequests.tryDelete(bucket.location().toObjectKey(key))) {
      bucket.deleteObject(key);
    }
  }

  private boolean sendConditionalPut(String key, byte[] content, String writeId)
      throws IOException {
    var headers = Map.of("If-None-Match", "*", "x-amz-meta-" + WRITE_ID, writeId);
    var request = PutObjectRequest.builder().ifNoneMatch("*").metadata(Map.of(WRITE_ID, writeId));
    return directRequests.tryWrite(bucket.location().toObjectKey(key), headers, content, () -> {})
        || bucket.putObject(key, request, content)
        || bucket.hasWriteId(key, writeId);
  }

  private SdkHttpResponse sendHead(String key) throws IOException {
    S3DirectRequests.Response response = tryDirectRead(SdkHttpMethod.HEAD, key, _ -> {});
    return response != null ? response.headers() : bucket.headObject(key).sdkHttpResponse();
  }

  private @Nullable StoredObject sendGet(String key, LongConsumer onResponse) throws IOException {
    S3DirectRequests.Response response = tryDirectRead(SdkHttpMethod.GET, key, onResponse);
    if (response != null) {
      return toStoredObject(response);
    }
    String objectKey = bucket.location().toObjectKey(key);
    return sendSdkGet(
        key,
        GetObjectRequest.builder()
            .overrideConfiguration(
                S3Clients.reportSuccess(
                    request -> directRequests.adoptEndpoint(objectKey, request))),
        onResponse);
  }

  private @Nullable StoredObject sendRangeGet(
      String key, long offset, int length, LongConsumer onResponse) throws IOException {
    String range = S3Transfers.formatRange(offset, length);
    S3DirectRequests.Response response =
        directRequests.tryReadRange(bucket.location().toObjectKey(key), range, onResponse);
    return response != null
        ? toStoredObject(response)
        : sendSdkGet(key, GetObjectRequest.builder().range(range), onResponse);
  }

  private static @Nullable StoredObject toStoredObject(S3DirectRequests.Response response) {
    String eTag = response.headers().firstMatchingHeader("ETag").orElse(null);
    return response.content() == null ? null : new StoredObject(response.content(), eTag);
  }

  private S3DirectRequests.@Nullable Response tryDirectRead(
      SdkHttpMethod method, String key, LongConsumer onResponse) {
    return directRequests.tryRead(method, bucket.location().toObjectKey(key), onResponse);
  }

  private @Nullable StoredObject sendSdkGet(
      String key, GetObjectRequest.Builder request, LongConsumer onResponse) throws IOException {
    return bucket.getObject(
        key,
        request,
        (response, body) -> {
          onResponse.accept(requireNonNullElse(response.contentLength(), 0L));
          byte[] content =
              ResponseTransformer.toBytes().transform(response, body).asByteArrayUnsafe();
          return new StoredObject(content, response.eTag());
        });
  }
}
