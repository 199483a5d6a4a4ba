package io.snaproll.store;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns the value of {@code --lake} into a store. */
public final class ObjectStores {
  private static final String LATENCY_PROPERTY = "snaproll.store.latency";
  private static final Pattern LATENCY_RANGE = Pattern.compile("(\\d{1,6})\\.\\.(\\d{1,6})");
  private static final long MAX_CACHE_BYTES = 128 << 20;
  private static final int CACHE_HEAP_DIVISOR = 64;

  private ObjectStores() {}

  /** Opens the store at {@code uri}, creating its directory if needed. */
  public static ObjectStore create(String uri) throws IOException {
    return isS3Uri(uri) ? open(uri) : addDelay(DirectoryStore.create(parseDirectory(uri)));
  }

  /** Opens the store at {@code uri} without writing to it. */
  public static ObjectStore open(String uri) {
    return isS3Uri(uri)
        ? S3Store.open(uri, parseDelay())
        : addDelay(DirectoryStore.open(parseDirectory(uri)));
  }

  /** Binds this process to the present target of {@code store}; see {@link BoundStore}. */
  public static BoundStore bind(ObjectStore store, String fingerprintKey) throws IOException {
    return new BoundStore(
        store,
        fingerprintKey,
        store instanceof DirectoryStore ? BoundStore.Latency.LOW : BoundStore.Latency.HIGH,
        System::currentTimeMillis);
  }

  /** A directory gets a cache without capacity, because it has the page cache. */
  public static ObjectCache createCache(String uri) {
    long sizeBytes =
        Math.min(MAX_CACHE_BYTES, Runtime.getRuntime().maxMemory() / CACHE_HEAP_DIVISOR);
    return new ObjectCache(isS3Uri(uri) ? sizeBytes : 0);
  }

  public static boolean isS3Uri(String uri) {
    return uri.startsWith(S3Location.SCHEME);
  }

  private static Path parseDirectory(String uri) {
    if (uri.startsWith("file:")) {
      return Path.of(URI.create(uri));
    }
    if (uri.contains("://")) {
      throw new IllegalArgumentException(
          "--lake " + uri + " is not supported; give a directory or s3://bucket/prefix");
    }
    return Path.of(uri);
  }

  private static ObjectStore addDelay(ObjectStore store) {
    Runnable delay = parseDelay();
    return delay == null ? store : new InterceptedStore(store, (_, _) -> delay.run());
  }

  private static @Nullable Runnable parseDelay() {
    String range = System.getProperty(LATENCY_PROPERTY);
    if (range == null) {
      return null;
    }
    Matcher matcher = LATENCY_RANGE.matcher(range);
    if (!matcher.matches() || Long.parseLong(matcher.group(1)) > Long.parseLong(matcher.group(2))) {
      throw new IllegalArgumentException(
          LATENCY_PROPERTY + "=" + range + " is not a range of milliseconds such as 15..70");
    }
    long minNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(matcher.group(1)));
    long maxNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(matcher.group(2)));
    return () ->
        LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(minNanos, maxNanos + 1));
  }
}
