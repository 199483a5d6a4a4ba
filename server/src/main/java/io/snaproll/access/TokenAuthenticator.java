package io.snaproll.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.snaproll.common.RequestException;
import java.time.Instant;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns a token into its {@link Caller}. Sessions share connections behind a load balancer, so
 * valid tokens are cached by their whole text; their lifetime and their key are checked on every
 * use. Thread-safe.
 */
public final class TokenAuthenticator {
  private static final int HEAP_DIVISOR = 32;
  private static final int ENTRY_OVERHEAD_BYTES = 320;

  /** The issuer's clock may be so far ahead, and a client uses a new token at once. */
  private static final long START_LEEWAY_MILLIS = 60_000;

  /** {@code key} is null if a secret has signed the token. */
  private record Entry(
      Caller caller, long startTimeMillis, long expiryTimeMillis, ProviderKeys.@Nullable Key key) {
    Entry(TokenClaims claims, ProviderKeys.@Nullable Key key) {
      this(
          claims.caller(),
          claims.startTime().toEpochMilli(),
          claims.expiryTime().toEpochMilli(),
          key);
    }
  }

  private final Tokens tokens;
  private final @Nullable IdentityProvider provider;
  private final String lakeId;
  private final LongSupplier clockMillis;
  private final Cache<String, Entry> entriesByToken;

  public TokenAuthenticator(Secrets secrets, String lakeId, LongSupplier clockMillis) {
    this(secrets, null, lakeId, clockMillis);
  }

  public TokenAuthenticator(
      Secrets secrets,
      @Nullable IdentityProvider provider,
      String lakeId,
      LongSupplier clockMillis) {
    this(secrets, provider, lakeId, clockMillis, Runtime.getRuntime().maxMemory() / HEAP_DIVISOR);
  }

  TokenAuthenticator(
      Secrets secrets,
      @Nullable IdentityProvider provider,
      String lakeId,
      LongSupplier clockMillis,
      long maxCacheBytes) {
    this.provider = provider;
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
    if (entry == null || (entry.key() != null && entry.key().isRemoved)) {
      entry = verify(token);
      entriesByToken.put(token, entry);
    }
    long timeMillis = clockMillis.getAsLong();
    if (timeMillis >= entry.expiryTimeMillis()) {
      throw RequestException.unauthenticated(
          "the token expired at " + Instant.ofEpochMilli(entry.expiryTimeMillis()));
    }
    if (timeMillis + START_LEEWAY_MILLIS < entry.startTimeMillis()) {
      throw RequestException.unauthenticated(
          "the token is not valid before " + Instant.ofEpochMilli(entry.startTimeMillis()));
    }
    return entry.caller();
  }

  long countCachedTokens() {
    return entriesByToken.estimatedSize();
  }

  private Entry verify(String token) {
    TokenClaims claims = tokens.tryVerify(token);
    if (claims == null) {
      if (provider == null) {
        throw RequestException.unauthenticated(
            "the token is not a JWT signed with HS256 and this node's secret");
      }
      IdentityProvider.Verified verified = provider.verify(token);
      return new Entry(verified.claims(), verified.key());
    }
    if (claims.audience() != null && !claims.audience().contains(lakeId)) {
      throw RequestException.unauthenticated(
          "the token is for another lake: aud=" + claims.audience());
    }
    if (provider != null && claims.issuer() != null) {
      provider.checkIssuer(claims);
    }
    return new Entry(claims, null);
  }
}
