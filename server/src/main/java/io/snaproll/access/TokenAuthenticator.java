package io.snaproll.access;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.Map;
import io.snaproll.common.RequestException;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Turns a token into its {@link Caller}. Sessions share connections behind a load balancer, so
 * valid tokens are cached by their whole text; their lifetime is checked on every use. A full cache is emptied, because an eviction order costs more on each hit than the rare misses do. Thread-safe.
 */
public final class TokenAuthenticator {
  private static final int HEAP_DIVISOR = 32;
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private record Entry(Caller caller, long startTimeMillis, long expiryTimeMillis) {}

  private final Tokens tokens;
  private final String lakeId;
  private final LongSupplier clockMillis;
  private final Map<String, Entry> entriesByToken = new ConcurrentHashMap<>();
private final AtomicLong cacheBytes = new AtomicLong();
private final long maxCacheBytes;

  public TokenAuthenticator(Secrets secrets, String lakeId, LongSupplier clockMillis) {
    this(secrets, lakeId, clockMillis, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  TokenAuthenticator(Secrets secrets, String lakeId, LongSupplier clockMillis, long maxCacheBytes) {
    this.lakeId = lakeId;
    this.clockMillis = clockMillis;
    tokens = new Tokens(secrets);
this.maxCacheBytes = maxCacheBytes;
  }

  /** Throws UNAUTHENTICATED unless {@code token} is valid for this lake now. */
  public Caller authenticate(String token) {
    Entry entry = entriesByToken.get(token);
    if (entry == null) {
      entry = verify(token);
      if (cacheBytes.addAndGet(2L * token.length() + ENTRY_OVERHEAD_BYTES) > maxCacheBytes) {
cacheBytes.set(0);
entriesByToken.clear();}
entriesByToken.put(token, entry);
    }
    long timeMillis = clockMillis.getAsLong();
    if (timeMillis >= entry.expiryTimeMillis()) {
      throw RequestException.unauthenticated(
          "the token expired at " + Instant.ofEpochMilli(entry.expiryTimeMillis()));
    }
    if (timeMillis < entry.startTimeMillis()) {
      throw RequestException.unauthenticated(
          "the token is not valid before " + Instant.ofEpochMilli(entry.startTimeMillis()));
    }
    return entry.caller();
  }

  long countCachedTokens() {
    return entriesByToken.size();
  }

  private Entry verify(String token) {
    Tokens.Claims claims = tokens.verify(token);
    if (!claims.lakeIds().isEmpty() && !claims.lakeIds().contains(lakeId)) {
      throw RequestException.unauthenticated(
          "the token is for another lake: aud=" + claims.lakeIds());
    }
    return new Entry(
        claims.caller(), claims.startTime().toEpochMilli(), claims.expiryTime().toEpochMilli());
  }
}
