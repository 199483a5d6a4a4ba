package io.snaproll.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.util.Base64URL;
import io.snaproll.common.Json;
import io.snaproll.common.RequestException;
import io.snaproll.schema.ValueText;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Verifies the RS256 and ES256 tokens of one issuer for one audience. Thread-safe. */
public record IdentityProvider(
    ProviderKeys keys, String issuer, String audience, ClaimMapping mapping) {
  private static final Pattern COMPACT_FORM = Pattern.compile("[\\w-]++\\.[\\w-]++\\.[\\w-]++");

  record Verified(TokenClaims claims, ProviderKeys.Key key) {}

  /** Throws UNAUTHENTICATED for an invalid token, and UNAVAILABLE while there is no key. */
  Verified verify(String text) {
    ProviderKeys.Key key = findSigningKey(text);
    TokenClaims claims = TokenClaims.parse(text, key.algorithm, mapping);
    checkIssuer(claims);
    if (claims.audience() == null || !claims.audience().contains(audience)) {
      throw RequestException.unauthenticated(
          "the token has aud=%s, which lacks --token-audience".formatted(claims.audience()));
    }
    return new Verified(claims, key);
  }

  void checkIssuer(TokenClaims claims) {
    if (!issuer.equals(claims.issuer())) {
      throw RequestException.unauthenticated(
          "the token has iss=%s, which is not --token-issuer".formatted(claims.issuer()));
    }
  }

  /** Of a stranger's header, only {@code alg} and {@code kid} are read. */
  private ProviderKeys.Key findSigningKey(String text) {
    JsonNode header = parseHeader(text);
    String algorithm = header.path("alg").stringValue("");
    String keyId = header.path("kid").stringValue("");
    if (!algorithm.equals("RS256") && !algorithm.equals("ES256")) {
      throw createFormError();
    }
    List<ProviderKeys.Key> candidates = keys.getKeys();
    if (candidates.isEmpty()) {
      throw RequestException.unavailable("this node has no key of --jwks yet; its log says why");
    }
    int index = text.lastIndexOf('.');
    byte[] content = text.substring(0, index).getBytes(UTF_8);
    Base64URL signature = new Base64URL(text.substring(index + 1));
    for (ProviderKeys.Key key : candidates) {
      if (key.algorithm.getName().equals(algorithm)
          && (keyId.isEmpty() || key.jwk.getKeyID() == null || keyId.equals(key.jwk.getKeyID()))
          && key.hasSigned(content, signature)) {
        return key;
      }
    }
    keys.requestReload();
    throw RequestException.unauthenticated(
        "no key of --jwks has signed the token, which has alg=%s and kid=%s"
            .formatted(algorithm, ValueText.quote(keyId)));
  }

  private static JsonNode parseHeader(String text) {
    if (!COMPACT_FORM.matcher(text).matches()) {
      throw createFormError();
    }
    try {
      return Json.MAPPER.readTree(new Base64URL(text.substring(0, text.indexOf('.'))).decode());
    } catch (JacksonException _) {
      throw createFormError();
    }
  }

  private static RequestException createFormError() {
    return RequestException.unauthenticated(
        "the token is not a JWT signed with RS256 or ES256, or with HS256 and this node's secret");
  }
}
