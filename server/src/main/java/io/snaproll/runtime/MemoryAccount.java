package io.snaproll.runtime;

import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.EnumMap;
import java.util.Map;

/**
 * The one account of a node's heap, from which work reserves before it allocates. Reservations add
 * up to at most 80% of the heap; the rest is for the collector, the merge and whatever is too small
 * to count, such as a tile or a health check, which therefore never wait for the account.
 *
 * <p>Each {@link MemoryPool} has a guaranteed share, and borrows what is free beyond the other
 * pools' guarantees. Within a pool an owner may hold only a multiple of what it leaves available,
 * so its limit falls as the pool fills and a new owner always finds some memory. Thread-safe.
 */
public final class MemoryAccount {
  /** The buffers of the merge and the snapshot that is being applied take a quarter of the heap. */
  private static final double CAPACITY_FRACTION = 0.7;

  private static final class Usage {
    final Object2LongOpenHashMap<Object> bytesByOwner = new Object2LongOpenHashMap<>();
    long totalBytes;
  }

  private final long heapBytes;
  private final Map<MemoryPool, Usage> usageByPool = new EnumMap<>(MemoryPool.class);

  public MemoryAccount(long heapBytes) {
    this.heapBytes = heapBytes;
  }

  /** Returns an empty reservation. Those with equal {@code owner}s share one owner's limit. */
  public Reservation openReservation(MemoryPool pool, Object owner) {
    return new Reservation(pool, owner);
  }

  public synchronized long getReservedBytes(MemoryPool pool) {
    return getUsage(pool).totalBytes;
  }

  /**
   * Returns the most that {@code pool} can hold beside the current rollups and caches, once the
   * other pools are back within their guaranteed shares.
   */
  public synchronized long getLimitBytes(MemoryPool pool) {
    long otherBytes = 0;
    for (MemoryPool other : MemoryPool.values()) {
      if (other != pool) {
        otherBytes +=
            other == MemoryPool.ROLLUPS || other == MemoryPool.CACHES
                ? getReservedBytes(other)
                : getGuaranteedBytes(other);
      }
    }
    return computeLimitBytes(pool, otherBytes);
  }

  /** Returns how much more {@code pool} can hold now; negative if it holds too much. */
  public synchronized long getAvailableBytes(MemoryPool pool) {
    long otherBytes = 0;
    for (MemoryPool other : MemoryPool.values()) {
      if (other != pool) {
        otherBytes += Math.max(getReservedBytes(other), getGuaranteedBytes(other));
      }
    }
    return computeLimitBytes(pool, otherBytes) - getReservedBytes(pool);
  }

  private long computeLimitBytes(MemoryPool pool, long otherBytes) {
    return Math.clamp(
        (long) (heapBytes * CAPACITY_FRACTION) - otherBytes,
        getGuaranteedBytes(pool),
        (long) (heapBytes * pool.maxFraction));
  }

  private long getGuaranteedBytes(MemoryPool pool) {
    return (long) (heapBytes * pool.guaranteedFraction);
  }

  private Usage getUsage(MemoryPool pool) {
    return usageByPool.computeIfAbsent(pool, _ -> new Usage());
  }

  /** The bytes that one piece of work holds. Once closed, it holds none. Thread-safe. */
  public final class Reservation implements AutoCloseable {
    private final MemoryPool pool;
    private final Object owner;
    private long sizeBytes;
    private boolean closed;

    private Reservation(MemoryPool pool, Object owner) {
      this.pool = pool;
      this.owner = owner;
    }

    /** Adds {@code byteCount} unless the pool or the owner would exceed its limit. */
    public boolean tryReserve(long byteCount) {
      synchronized (MemoryAccount.this) {
        long ownerBytes = getUsage(pool).bytesByOwner.getLong(owner);
        if (closed
            || ownerBytes + byteCount > getOwnerShare(ownerBytes + getAvailableBytes(pool))) {
          return false;
        }
        setSizeBytes(sizeBytes + byteCount);
        return true;
      }
    }

    /**
     * Adds {@code byteCount}.
     *
     * @throws RequestException TOO_LARGE (for a query, UNPROCESSABLE) if even an idle node could
     *     not grant the total, or else OVERLOADED if it is not available now
     */
    public void reserve(long byteCount) {
      if (tryReserve(byteCount)) {
        return;
      }
      long neededBytes = getSizeBytes() + byteCount;
      long maxBytes = getMaxSizeBytes();
      throw neededBytes > maxBytes
          ? new RequestException(
              pool == MemoryPool.WRITES || pool == MemoryPool.REQUESTS
                  ? ErrorCode.TOO_LARGE
                  : ErrorCode.UNPROCESSABLE,
              ("the request needs more than the %d bytes of memory that this node can give one"
                      + " caller; split or narrow it, or raise -Xmx")
                  .formatted(maxBytes))
          : new RequestException(
              ErrorCode.OVERLOADED,
              ("the request needs %d bytes or more of memory pool '%s', of which the caller's"
                      + " share is in use; retry later")
                  .formatted(neededBytes, pool.wireName()));
    }

    public void release(long byteCount) {
      synchronized (MemoryAccount.this) {
        setSizeBytes(Math.max(0, sizeBytes - byteCount));
      }
    }

    /** Records memory that is already in use, whatever the limits. */
    public void setSizeBytes(long newSizeBytes) {
      synchronized (MemoryAccount.this) {
        long addedBytes = closed ? 0 : newSizeBytes - sizeBytes;
        Usage usage = getUsage(pool);
        sizeBytes += addedBytes;
        usage.totalBytes += addedBytes;
        if (usage.bytesByOwner.addTo(owner, addedBytes) + addedBytes == 0) {
          usage.bytesByOwner.removeLong(owner);
        }
      }
    }

    public long getSizeBytes() {
      synchronized (MemoryAccount.this) {
        return sizeBytes;
      }
    }

    /** Returns the size that it could reach on an otherwise idle node. */
    public long getMaxSizeBytes() {
      return getOwnerShare(getLimitBytes(pool));
    }

    @Override
    public void close() {
      synchronized (MemoryAccount.this) {
        setSizeBytes(0);
        closed = true;
      }
    }

    private long getOwnerShare(long byteCount) {
      return byteCount - (long) (byteCount / (1 + pool.maxOwnerRatio));
    }
  }
}
