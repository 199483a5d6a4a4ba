package io.snaproll.access;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.snaproll.common.RequestException;
import java.security.MessageDigest;
import java.text.ParseException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/** Issues JWTs with the first secret and verifies them with any. Thread-safe. */
public final class Tokens {
  private static final JWSHeader HEADER = new JWSHeader(JWSAlgorithm.HS256);
  private static final String ROLE_CLAIM = "role";
  private static final String FILTER_CLAIM = "filter";
  private static final double MAX_TIME_SECONDS = 9e15;

  /**
   * The content of a token whose signature is valid.
   *
   * @param lakeIds the lakes that accept the token; empty for every lake with its secret
   */
  record Claims(Caller caller, List<String> lakeIds, Instant startTime, Instant expiryTime) {}

  private final List<SecretKey> keys;

  public Tokens(Secrets secrets) {
    keys = secrets.deriveKeys("snaproll token v1");
  }

  /** Returns a token for {@code lakeId}, or if that is null, for any lake with this secret. */
  public String issue(Caller caller, @Nullable String lakeId, Instant expiryTime) {
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .subject(caller.subject())
            .audience(lakeId)
            .claim(ROLE_CLAIM, caller.role().wireName())
            .claim(FILTER_CLAIM, Objects.toString(caller.filter(), null))
            .expirationTime(Date.from(expiryTime))
            .build();
    byte[] content = new SignedJWT(HEADER, claims).getSigningInput();
    return new String(content, UTF_8) + "." + computeSignature(keys.getFirst(), content);
  }

  /** Throws UNAUTHENTICATED unless a secret signed {@code text}. */
  Claims verify(String text) {
    if (!hasValidSignature(text)) {
      throw RequestException.unauthenticated(
          "the token is not a JWT signed with HS256 and this node's secret");
    }
    try {
      SignedJWT token = SignedJWT.parse(text);
      JWSHeader header = token.getHeader();
      checkArgument(
          header.getAlgorithm().equals(HEADER.getAlgorithm()) && header.getCriticalParams() == null,
          "its header must have alg=HS256 and no crit");
      JWTClaimsSet claims = token.getJWTClaimsSet();
      checkTimeRanges(token.getPayload().toJSONObject());
      return readClaims(claims);
    } catch (ParseException | IllegalArgumentException e) {
      throw RequestException.unauthenticated("the token is an invalid JWT: " + e.getMessage());
    }
  }

  /** Compares texts, so that a stranger's bytes reach no parser and a token has one spelling. */
  private boolean hasValidSignature(String text) {
    int index = text.lastIndexOf('.');
    byte[] content = text.substring(0, Math.max(0, index)).getBytes(UTF_8);
    byte[] signature = text.substring(index + 1).getBytes(UTF_8);
    return keys.stream()
        .anyMatch(
            key ->
                MessageDigest.isEqual(computeSignature(key, content).getBytes(UTF_8), signature));
  }

  private static String computeSignature(SecretKey key, byte[] content) {
    try {
      return new MACSigner(key).sign(HEADER, content).toString();
    } catch (JOSEException e) {
      throw new IllegalStateException("the JDK lacks HMAC-SHA256", e);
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

  private static Claims readClaims(JWTClaimsSet claims) throws ParseException {
    String roleName = claims.getStringClaim(ROLE_CLAIM);
    AccessRole role =
        Arrays.stream(AccessRole.values())
            .filter(candidate -> candidate.wireName().equals(roleName))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("role=" + roleName + " is unknown"));
    checkArgument(claims.getExpirationTime() != null, "it has no exp claim");
    String filterText = claims.getStringClaim(FILTER_CLAIM);
    return new Claims(
        new Caller(
            role,
            Objects.requireNonNullElse(claims.getSubject(), Caller.DEFAULT_SUBJECT),
            filterText == null ? null : RowFilter.parse(filterText)),
        claims.getAudience(),
        claims.getNotBeforeTime() == null ? Instant.EPOCH : claims.getNotBeforeTime().toInstant(),
        claims.getExpirationTime().toInstant());
  }
}
