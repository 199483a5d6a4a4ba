package io.snaproll.runtime;

import java.util.Locale;

/** A purpose for which a {@link MemoryAccount} hands out heap, with its shares of the heap. */
public enum MemoryPool {
  /** The fixed capacity of the caches of answers or pages, which a node reserves at its start. */
  CACHES(0, 1.0 / 4, Double.POSITIVE_INFINITY),

  /** The shards that a node serves. */
  ROLLUPS(0, 1, Double.POSITIVE_INFINITY),

  /**
   * The bodies and parsed rows of event requests, until they are committed. Its limit keeps one
   * request's rows within an eighth of the heap, because merging them takes several times their
   * size.
   */
  WRITES(1.0 / 8, 2.0 / 7, 7),

  /** The input of other requests, while it arrives and until it is answered. */
  REQUESTS(1.0 / 64, 1.0 / 16, 1),

  /** The rows of sellers' queries, until they are sent. */
  SELLER_QUERIES(1.0 / 64, 1.0 / 4, 1),

  /** The queries and the unsent events of subscriptions, until they end. */
  SUBSCRIPTIONS(1.0 / 128, 1.0 / 4, 3),

  /** The rows of other callers' scans, exports and SQL, until they are sent. */
  QUERIES(1.0 / 16, 1.0 / 2, 3);

  /** The fraction of the heap that no other pool can reserve. */
  final double guaranteedFraction;

  final double maxFraction;

  /** An owner may hold this multiple of the bytes that it leaves available to other owners. */
  final double maxOwnerRatio;

  MemoryPool(double guaranteedFraction, double maxFraction, double maxOwnerRatio) {
    this.guaranteedFraction = guaranteedFraction;
    this.maxFraction = maxFraction;
    this.maxOwnerRatio = maxOwnerRatio;
  }

  /** Returns the name in metrics and messages. */
  public String wireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
