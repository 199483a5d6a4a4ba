package io.snaproll.store;

import com.google.common.base.Suppliers;
import io.snaproll.runtime.ThreadPriority;
import io.snaproll.store.ObjectStore.PartSource;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * An object store under a prefix of an S3 bucket. S3 shows an object only once it is durable, and
 * reads and listings see every completed write.
 */
final class S3Store implements ObjectStore {
  /** Longer than any upload takes, since aborting a running one fails it. */
  private static final Duration INCOMPLETE_UPLOAD_MAX_AGE = Duration.ofHours(6);

  private static final int MAX_CONCURRENT_READ_COUNT = 32;

  private final S3Bucket bucket;
  private final S3Transfers transfers;
  private final S3Objects objects;
  private final S3Markers markers;

  S3Store(S3Bucket bucket) {
    this(bucket, null);
  }

  private S3Store(S3Bucket bucket, @Nullable Runnable delay) {
    this.bucket = bucket;
    objects = new S3Objects(bucket, delay);
    transfers = new S3Transfers(bucket, objects);
    markers = new S3Markers(bucket, objects, ObjectStore.super::findLastMarker);
  }

  /** Sends no request to S3. {@code delay} runs in each later one. */
  static S3Store open(String uri, @Nullable Runnable delay) {
    S3Location location = S3Location.parse(uri);
    S3Client client = S3Clients.createClient(delay);
    S3Traffic traffic =
        new S3Traffic(client, Suppliers.memoize(() -> S3Clients.copyClient(client, delay)));
    return new S3Store(new S3Bucket(traffic, location), delay);
  }

  @Override
  public void put(String key, byte[] content) throws IOException {
    put(key, content, () -> {});
  }

  @Override
  public void put(String key, byte[] content, Runnable onRouted) throws IOException {
    if (isTransfer(content)) {
      transfers.upload(key, new ByteArrayInputStream(content));
      onRouted.run();
    } else if (content.length == 0) {
      objects.writeObject(key, content, () -> {});
      onRouted.run();
    } else {
      objects.writeObject(key, content, onRouted);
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

  @Override
  public boolean putIfAbsent(String key, byte[] content) throws IOException {
    return objects.writeIfAbsent(key, content);
  }

  @Override
  public byte @Nullable [] get(String key) throws IOException {
    S3Objects.StoredObject object = objects.readObject(key);
    return object == null ? null : object.content();
  }

  @Override
  public byte @Nullable [] getRange(String key, long offset, int length) throws IOException {
    try {
      // HTTP has no empty range, and S3 answers a malformed one with the whole object.
      S3Objects.StoredObject range = objects.readRange(key, offset, Math.max(length, 1));
      if (range == null) {
        return null;
      }
      return length == 0 ? new byte[0] : range.content();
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
    List<byte[]> contents = new ArrayList<>();
    while (contents.size() < maxCount) {
      int count = Math.clamp(contents.size(), 1, MAX_CONCURRENT_READ_COUNT);
      int endIndex = Math.min(contents.size() + count, maxCount);
      for (Optional<byte[]> object : readConcurrently(keys, contents.size(), endIndex)) {
        if (object.isEmpty()) {
          return contents;
        }
        contents.add(object.get());
      }
    }
    return contents;
  }

  @Override
  public boolean getFile(String key, Path target) throws IOException {
    return transfers.download(key, target);
  }

  @Override
  public List<String> list(String prefix) throws IOException {
    return list(prefix, _ -> true);
  }

  /** Sorts the keys, because a directory bucket lists them in no order. */
  @Override
  public List<String> list(String prefix, Predicate<String> filter) throws IOException {
    return bucket.listKeys(prefix, filter).stream().sorted().toList();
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
    String defect = findIfMatchDefect(key);
    delete(key);
    if (defect != null) {
      throw new UnsupportedStoreException(locate("") + " " + defect);
    }
  }

  @Override
  public void delete(String key) throws IOException {
    objects.deleteObject(key);
  }

  @Override
  public void discardIncompleteWrites() throws IOException {
    abortUploadsBefore(Instant.now().minus(INCOMPLETE_UPLOAD_MAX_AGE));
  }

  void abortUploadsBefore(Instant cutoff) throws IOException {
    for (S3Bucket.Upload upload : bucket.listUploadsBefore(cutoff)) {
      if (StoreKeys.isOwned(upload.key())) {
        bucket.abortUpload(upload);
      }
    }
  }

  /** A copy has its own time. Bucket replication keeps the time, but labels the object. */
  @Override
  public String readFingerprint(String key) throws IOException {
    SdkHttpResponse headers = objects.readHeaders(key);
    return headers.firstMatchingHeader("Last-Modified").orElse("")
        + " "
        + headers.matchingHeaders("x-amz-replication-status").contains("REPLICA");
  }

  @Override
  public Times readTimes(String key) throws IOException {
    SdkHttpResponse headers = objects.readHeaders(key);
    try {
      return new Times(parseTime(headers, "Last-Modified"), parseTime(headers, "Date"));
    } catch (DateTimeParseException e) {
      throw new IOException(locate(key) + " lacks a valid Last-Modified or Date header", e);
    }
  }

  @Override
  public long getBatchIntervalMillis() {
    return bucket.traffic().getAttempts().getBatchIntervalMillis();
  }

  @Override
  public String locate(String key) {
    return bucket.location().toUri(key);
  }

  /** Returns null if the existing object {@code key} is replaced only with its own ETag. */
  private @Nullable String findIfMatchDefect(String key) throws IOException {
    byte[] content = new byte[2];
    if (bucket.putObject(
        key, PutObjectRequest.builder().ifMatch('"' + "0".repeat(32) + '"'), content)) {
      return "ignores If-Match in a write";
    }
    S3Objects.StoredObject stored = objects.readObject(key);
    if (stored == null || stored.eTag() == null) {
      return "does not return an object that was just written, with its ETag";
    }
    // After a lost response, the retry is refused because of the first attempt.
    return bucket.putObject(key, PutObjectRequest.builder().ifMatch(stored.eTag()), content)
            || Arrays.equals(get(key), content)
        ? null
        : "refuses a write whose If-Match has the object's ETag";
  }

  /** Returns the middle of the second that a header names. */
  private static long parseTime(SdkHttpResponse headers, String name) {
    String text = headers.firstMatchingHeader(name).orElse("");
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(text, Instant::from).toEpochMilli() + 500;
  }

  /** A large background write, such as a pack, is sent in parts that can be paced. */
  private static boolean isTransfer(byte[] content) {
    return content.length >= 2 * S3Transfers.PART_BYTES && ThreadPriority.isBackgroundThread();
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
