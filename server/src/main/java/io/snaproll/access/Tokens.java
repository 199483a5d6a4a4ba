package io.snaproll.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/** Issues JWTs with the first secret and verifies them with any. Thread-safe. */
public final class Tokens {
  private static final JWSHeader HEADER = new JWSHeader(JWSAlgorithm.HS256);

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
            .claim(ClaimMapping.DEFAULT.roleClaim(), caller.role().wireName())
            .claim(ClaimMapping.DEFAULT.filterClaim(), Objects.toString(caller.filter(), null))
            .expirationTime(Date.from(expiryTime))
            .build();
    byte[] content = new SignedJWT(HEADER, claims).getSigningInput();
    return new String(content, UTF_8) + "." + computeSignature(keys.getFirst(), content);
  }

  /**
   * Returns null unless a secret signed {@code text}. Throws UNAUTHENTICATED for invalid claims.
   */
  @Nullable TokenClaims tryVerify(String text) {
    return hasValidSignature(text)
        ? TokenClaims.parse(text, HEADER.getAlgorithm(), ClaimMapping.DEFAULT)
        : null;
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
}
