package io.snaproll.store;

import com.google.common.base.Suppliers;
import io.snaproll.runtime.ThreadPriority;
import java.io.ByteArrayInputStream;
import io.snaproll.store.ObjectStore.PartSource;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.ResponseTransformer;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.ReplicationStatus;

/**
 * An object store under a prefix of an S3 bucket. S3 shows an object only once it is durable, and
 * reads and listings see every completed write.
 */
final class S3Store implements ObjectStore {
  /** Longer than any upload takes, since aborting a running one fails it. */
  private static final Duration INCOMPLETE_UPLOAD_MAX_AGE = Duration.ofHours(6);

  private static final int MAX_CONCURRENT_READ_COUNT = 32;
  private static final String WRITE_ID = "write-id";

  private final S3Bucket bucket;
  private final S3Transfers transfers;
  private final S3Markers markers;

  S3Store(S3Bucket bucket) {
    this.bucket = bucket;
    transfers = new S3Transfers(bucket);
    markers = new S3Markers(bucket, ObjectStore.super::findLastMarker);
  }

  /** Sends no request to S3. {@code delay} runs in each later one. */
  static S3Store open(String uri, @Nullable Runnable delay) {
    S3Location location = S3Location.parse(uri);
    S3Traffic traffic = new S3Traffic(S3Clients.createClient(delay), Suppliers.memoize(() -> S3Clients.createClient(delay)));
    return new S3Store(new S3Bucket(traffic, location));
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    if (isTransfer(content)) {
      transfers.upload(key, new ByteArrayInputStream(content));
    } else {
      bucket.putObject(key, PutObjectRequest.builder(), content);
    }
  }

  @Override
  public void put(String key, byte[] content, Runnable onRouted) throws IOException {
    if (content.length == 0 || isTransfer(content)) {
      ObjectStore.super.put(key, content, onRouted);
    } else {
      bucket.putObject(key, PutObjectRequest.builder(), content, onRouted);
    }
  }

  @Override
  public void putFile(String key, Path source) throws IOException {
    try (InputStream content = Files.newInputStream(source)) {
      transfers.upload(key, content);
    }
  }

  @Override
  public void putParts(String key, PartSource source) throws IOException {
    transfers.upload(key, new PartInputStream(source));
  }

  /**
   * A retry after a lost response is refused because of its own first attempt. So each call labels
   * its object with a random id, and a refusal counts only if the object has another one.
   */
  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    String writeId = UUID.randomUUID().toString();
    var request = PutObjectRequest.builder().ifNoneMatch("*").metadata(Map.of(WRITE_ID, writeId));
    return bucket.putObject(key, request, content)
        || writeId.equals(bucket.headObject(key).metadata().get(WRITE_ID));
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    return read(key, GetObjectRequest.builder(), 0);
  }

  @Override
  public byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    try {
      // HTTP has no empty range, and S3 answers a malformed one with the whole object.
      byte[] content = read(key, S3Transfers.requestRange(offset, Math.max(length, 1)), length);
      return content != null && length == 0 ? new byte[0] : content;
    } catch (IOException e) {
      if (S3Errors.isRangeAfterEnd(e)) {
        return new byte[0];
      }
      throw e;
    }
  }

  @Override
  public byte @Nullable [] getDurable(String key) throws IOException {
    return get(key);
  }

  /**
   * Reads as many objects at a time as it has found so far: a poll of an unchanged series takes one
   * request, and a backlog few round trips.
   */
  @Override
  public List<byte[]> getDurableSeries(IntFunction<String> keys, int maxCount) throws IOException {
    List<byte[]> objects = new ArrayList<>();
    while (objects.size() < maxCount) {
      int count = Math.clamp(objects.size(), 1, MAX_CONCURRENT_READ_COUNT);
      int endIndex = Math.min(objects.size() + count, maxCount);
      for (Optional<byte[]> object : readConcurrently(keys, objects.size(), endIndex)) {
        if (object.isEmpty()) {
          return objects;
        }
        objects.add(object.get());
      }
    }
    return objects;
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    return transfers.download(key, target);
  }

  /** Sorts the keys, because a directory bucket lists them in no order. */
  @Override
  public List<String> list(String prefix) throws IOException {
    return bucket.listKeys(prefix).stream().sorted().toList();
  }

  @Override
  public void putMarker(String key) throws IOException {
    ObjectStore.super.putMarker(key);
    markers.publish(key);
  }

  @Override
  public String findLastMarker(String prefix) throws IOException {
    return markers.findLast(prefix);
  }

  @Override
  public void checkConditionalWrites() throws IOException {
    ObjectStore.super.checkConditionalWrites();
    String key = "tmp/probe-" + UUID.randomUUID();
    put(key, new byte[1]);
    var request = PutObjectRequest.builder().ifMatch('"' + "0".repeat(32) + '"');
    boolean isIgnored = bucket.putObject(key, request, new byte[2]);
    delete(key);
    if (isIgnored) {
      throw new UnsupportedStoreException(locate("") + " ignores If-Match in a write");
    }
  }

  @Override
  public void delete(String key) throws IOException {
    bucket.deleteObject(key);
  }

  @Override
  public void discardIncompleteWrites() throws IOException {
    abortUploadsBefore(Instant.now().minus(INCOMPLETE_UPLOAD_MAX_AGE));
  }

  void abortUploadsBefore(Instant cutoff) throws IOException {
    for (S3Bucket.Upload upload : bucket.listUploadsBefore(cutoff)) {
      bucket.abortUpload(upload);
    }
  }

  /** A copy has its own time. Bucket replication keeps the time, but labels the object. */
  @Override
  public String readFingerprint(String key) throws IOException {
    HeadObjectResponse object = bucket.headObject(key);
    return object.lastModified() + " " + (object.replicationStatus() == ReplicationStatus.REPLICA);
  }

  @Override
  public String locate(String key) {
    return bucket.location().toUri(key);
  }

  /** A large background write, such as a pack, is sent in parts that can be paced. */
  private static boolean isTransfer(byte[] content) {
    return content.length >= 2 * S3Transfers.PART_BYTES && ThreadPriority.isBackgroundThread();
  }

  private byte @Nullable [] read(String key, GetObjectRequest.Builder request, long sizeBytes) throws IOException {
    var object = bucket.readObject(key, request, sizeBytes);
    return object == null ? null : object.asByteArrayUnsafe();
  }

  private List<Optional<byte[]>> readConcurrently(
      IntFunction<String> keys, int startIndex, int endIndex) throws IOException {
    if (endIndex - startIndex == 1) {
      return List.of(Optional.ofNullable(get(keys.apply(startIndex))));
    }
    try (var requests = new ConcurrentRequests<Optional<byte[]>>(MAX_CONCURRENT_READ_COUNT)) {
      for (int index = startIndex; index < endIndex; index++) {
        String key = keys.apply(index);
        requests.submit(() -> Optional.ofNullable(get(key)));
      }
      return requests.awaitResults();
    }
  }
}
