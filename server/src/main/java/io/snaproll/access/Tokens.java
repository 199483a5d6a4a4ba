package io.snaproll.access;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.snaproll.common.RequestException;
import java.text.ParseException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/** Issues JWTs with the first secret and verifies them with any. Thread-safe. */
public final class Tokens {
  private static final JWSAlgorithm ALGORITHM = JWSAlgorithm.HS256;
  private static final String ROLE_CLAIM = "role";
  private static final String FILTER_CLAIM = "filter";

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
    SignedJWT token = new SignedJWT(new JWSHeader(ALGORITHM), claims);
    try {
      token.sign(new MACSigner(keys.getFirst()));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot sign a token", e);
    }
    return token.serialize();
  }

  /** Throws UNAUTHENTICATED unless a secret signed {@code text}. Reads no claim before that. */
  Claims verify(String text) {
    try {
      SignedJWT token = SignedJWT.parse(text);
      if (!token.getHeader().getAlgorithm().equals(ALGORITHM) || !hasValidSignature(token)) {
        throw RequestException.unauthenticated(
            "the token is not signed with " + ALGORITHM + " and this node's secret");
      }
      return readClaims(token.getJWTClaimsSet());
    } catch (ParseException | JOSEException e) {
      throw RequestException.unauthenticated("the token is not a signed JWT");
    } catch (IllegalArgumentException e) {
      throw RequestException.unauthenticated("the token is invalid: " + e.getMessage());
    }
  }

  /** The decoder skips foreign characters, which would give one token many spellings. */
  private boolean hasValidSignature(SignedJWT token) throws JOSEException {
    Base64URL signature = token.getSignature();
    for (SecretKey key : keys) {
      if (token.verify(new MACVerifier(key))) {
        return Base64URL.encode(signature.decode()).equals(signature);
      }
    }
    return false;
  }

  private static Claims readClaims(JWTClaimsSet claims) throws ParseException {
    String roleName = claims.getStringClaim(ROLE_CLAIM);
    AccessRole role =
        Arrays.stream(AccessRole.values())
            .filter(candidate -> candidate.wireName().equals(roleName))
            .findFirst()
            .orElseThrow(() -> new IllegalArgumentException("role=" + roleName + " is unknown"));
    if (claims.getExpirationTime() == null) {
      throw new IllegalArgumentException("it has no exp claim");
    }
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
