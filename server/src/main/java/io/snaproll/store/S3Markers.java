package io.snaproll.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import io.snaproll.common.CorruptDataException;
import io.snaproll.common.StoredFormat;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Finds the last marker below a prefix with one GET, at a twelfth of the price of a listing.
 *
 * <p>The object {@code <prefix>last} names that marker. It is replaced only with If-Match and never
 * by an earlier name, so no paused or repeated write can lower it. A lake that was copied from a
 * directory has markers that it does not name, so each process also lists them once. Thread-safe.
 */
final class S3Markers {
  private static final StoredFormat FORMAT = new StoredFormat("last-marker", 1);
  private static final String POINTER_NAME = "last";

  /** Only another writer, or a lost response, is a reason to repeat a write. */
  static final int MAX_ATTEMPT_COUNT = 5;

  /** Without an object, {@code eTag} is null and {@code markerKey} is empty. */
  private record Pointer(@Nullable String eTag, String markerKey) {}

  /** Returns the last marker of a listing, or the empty string. */
  interface Lister {
    String listLastMarker(String prefix) throws IOException;
  }

  private final S3Bucket bucket;
  private final S3Objects objects;
  private final Lister lister;
  private final Map<String, String> listedKeysByPrefix = new ConcurrentHashMap<>();

  S3Markers(S3Bucket bucket, S3Objects objects, Lister lister) {
    this.bucket = bucket;
    this.objects = objects;
    this.lister = lister;
  }

  String findLast(String prefix) throws IOException {
    String listedKey = listedKeysByPrefix.get(prefix);
    if (listedKey == null) {
      listedKey = lister.listLastMarker(prefix);
      listedKeysByPrefix.put(prefix, listedKey);
    }
    return Comparators.max(listedKey, readPointer(prefix).markerKey());
  }

  /** Makes every later {@link #findLast} return {@code key} or a later key. */
  void publish(String key) throws IOException {
    String prefix = key.substring(0, key.lastIndexOf('/') + 1);
    byte[] content = FORMAT.wrap(key.getBytes(UTF_8));
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      Pointer pointer = readPointer(prefix);
      PutObjectRequest.Builder condition =
          pointer.eTag() == null
              ? PutObjectRequest.builder().ifNoneMatch("*")
              : PutObjectRequest.builder().ifMatch(pointer.eTag());
      if (pointer.markerKey().compareTo(key) > 0
          || bucket.putObject(prefix + POINTER_NAME, condition, content)) {
        return;
      }
    }
    throw new IOException(
        "cannot write %s: %d writes with If-Match were refused"
            .formatted(bucket.location().toUri(prefix + POINTER_NAME), MAX_ATTEMPT_COUNT));
  }

  /** A listing stands in for a corrupt pointer until the next marker replaces it. */
  private Pointer readPointer(String prefix) throws IOException {
    String key = prefix + POINTER_NAME;
    var object = objects.readObject(key);
    if (object == null) {
      return new Pointer(null, "");
    }
    String eTag = object.eTag();
    try {
      return new Pointer(eTag, new String(FORMAT.unwrap(key, object.content()), UTF_8));
    } catch (CorruptDataException e) {
      return new Pointer(eTag, lister.listLastMarker(prefix));
    }
  }
}
