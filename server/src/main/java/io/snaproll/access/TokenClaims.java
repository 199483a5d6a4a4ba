package io.snaproll.access;

import static com.google.common.base.Preconditions.checkArgument;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.snaproll.common.RequestException;
import java.text.ParseException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The content of a token whose signature is valid.
 *
 * @param audience null if the token has no such claim
 */
record TokenClaims(
    Caller caller,
    @Nullable String issuer,
    @Nullable List<String> audience,
    Instant startTime,
    Instant expiryTime) {
  private static final double MAX_TIME_SECONDS = 9e15;

  /** Throws UNAUTHENTICATED unless the header has {@code algorithm}, and the claims are valid. */
  static TokenClaims parse(String signedText, JWSAlgorithm algorithm, ClaimMapping mapping) {
    try {
      SignedJWT token = SignedJWT.parse(signedText);
      JWSHeader header = token.getHeader();
      checkArgument(
          header.getAlgorithm().equals(algorithm) && header.getCriticalParams() == null,
          "its header must have alg=%s and no crit",
          algorithm);
      JWTClaimsSet claims = token.getJWTClaimsSet();
      Map<String, Object> values = token.getPayload().toJSONObject();
      checkTimeRanges(values);
      Caller caller = mapping.readCaller(values);
      checkArgument(claims.getExpirationTime() != null, "it has no exp claim");
      return new TokenClaims(
          caller,
          claims.getIssuer(),
          values.get("aud") == null ? null : claims.getAudience(),
          claims.getNotBeforeTime() == null ? Instant.EPOCH : claims.getNotBeforeTime().toInstant(),
          claims.getExpirationTime().toInstant());
    } catch (ParseException | IllegalArgumentException e) {
      throw RequestException.unauthenticated("the token is an invalid JWT: " + e.getMessage());
    }
  }

  /** The JWT library converts seconds to milliseconds without a check for overflow. */
  private static void checkTimeRanges(Map<String, Object> claims) {
    for (String name : List.of("exp", "nbf")) {
      checkArgument(
          !(claims.get(name) instanceof Number seconds)
              || Math.abs(seconds.doubleValue()) < MAX_TIME_SECONDS,
          "%s=%s is out of range; expected seconds since 1970",
          name,
          claims.get(name));
    }
  }
}
