package io.snaproll.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.snaproll.common.RequestException;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * Turns a token into its {@link Caller}. Sessions share connections behind a load balancer, so
 * valid tokens are cached by their whole text; their lifetime is checked on every use. Thread-safe.
 */
public final class TokenAuthenticator {
  private static final int HEAP_DIVISOR = 32;
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  private record Entry(Caller caller, long startTimeMillis, long expiryTimeMillis) {}

  private final Tokens tokens;
  private final String lakeId;
  private final LongSupplier clockMillis;
  private final Cache<String, Entry> entriesByToken;

  public TokenAuthenticator(Secrets secrets, String lakeId, LongSupplier clockMillis) {
    this(secrets, lakeId, clockMillis, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  TokenAuthenticator(Secrets secrets, String lakeId, LongSupplier clockMillis, long maxCacheBytes) {
    this.lakeId = lakeId;
    this.clockMillis = clockMillis;
    tokens = new Tokens(secrets);
    entriesByToken =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(maxCacheBytes)
            .weigher((String token, Entry _) -> 2 * token.length() + ENTRY_OVERHEAD_BYTES)
            .build();
  }

  /** Throws UNAUTHENTICATED unless {@code token} is valid for this lake now. */
  public Caller authenticate(String token) {
    Entry entry = entriesByToken.getIfPresent(token);
    if (entry == null) {
      entry = verify(token);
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
    return entriesByToken.estimatedSize();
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
