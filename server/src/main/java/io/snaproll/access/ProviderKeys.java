package io.snaproll.access;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.Base64URL;
import io.snaproll.common.Hosts;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * The public keys of an identity provider, from a JWK set in a file or at a URL. A request never
 * waits for the provider: an unknown key only makes the next reload come sooner, and a reload that
 * fails keeps the previous keys. Thread-safe, except that one thread reloads.
 */
public final class ProviderKeys {
  /** Also the interval of a file's reloads, and of those after a failure. */
  public static final long MIN_RELOAD_INTERVAL_MILLIS = 2_000;

  private static final long URL_RELOAD_INTERVAL_MILLIS = 60_000;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MAX_SET_BYTES = 1 << 20;
  private static final int MIN_RSA_BITS = 2_048;

  /** Only the size of a set is limited, so that no single member makes it unreadable. */
  private static final JsonFactory SET_FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_SET_BYTES)
                  .maxNumberLength(MAX_SET_BYTES)
                  .maxNameLength(MAX_SET_BYTES)
                  .build())
          .build();

  /** A key of the set. An equal key of a later set is the same instance. */
  static final class Key {
    final JWK jwk;
    final JWSAlgorithm algorithm;
    private final JWSVerifier verifier;
    volatile boolean isRemoved;

    private Key(JWK jwk, JWSAlgorithm algorithm, JWSVerifier verifier) {
      this.jwk = jwk;
      this.algorithm = algorithm;
      this.verifier = verifier;
    }

    boolean hasSigned(byte[] content, Base64URL signature) {
      try {
        return verifier.verify(new JWSHeader(algorithm), content, signature);
      } catch (JOSEException _) {
        return false;
      }
    }
  }

  private final String location;
  private final @Nullable URI url;
  private volatile List<Key> keys = List.of();
  private volatile boolean needsReload = true;
  private long lastReloadMillis;

  /**
   * Reads a file at once, and throws if it has no usable key. A URL is read by the first reload.
   */
  public ProviderKeys(String location) throws IOException {
    this.location = location;
    url = location.matches("(?i)[a-z][a-z0-9+.-]*://.*") ? parseUrl(location) : null;
    if (url == null) {
      reloadKeys();
    }
  }

  /** Blocks on the provider. The caller waits {@link #MIN_RELOAD_INTERVAL_MILLIS} between calls. */
  public void reloadIfDue(long monotonicMillis) throws IOException {
    if (url == null
        || needsReload
        || monotonicMillis - lastReloadMillis >= URL_RELOAD_INTERVAL_MILLIS) {
      needsReload = true;
      reloadKeys();
      needsReload = false;
      lastReloadMillis = monotonicMillis;
    }
  }

  /** Is empty until the set has been read once. */
  List<Key> getKeys() {
    return keys;
  }

  void requestReload() {
    needsReload = true;
  }

  private void reloadKeys() throws IOException {
    List<Key> oldKeys = keys;
    List<Key> newKeys = new ArrayList<>();
    for (String member : readMembers()) {
      Key key = tryParseKey(member);
      if (key != null) {
        newKeys.add(oldKeys.stream().filter(old -> old.jwk.equals(key.jwk)).findAny().orElse(key));
      }
    }
    keys = List.copyOf(newKeys);
    oldKeys.forEach(key -> key.isRemoved = !newKeys.contains(key));
    if (newKeys.isEmpty()) {
      throw new IOException(
          "--jwks %s has no signing key for RS256, of at least %d bits, or for ES256"
              .formatted(location, MIN_RSA_BITS));
    }
  }

  private List<String> readMembers() throws IOException {
    try {
      return splitMembers(readText());
    } catch (IOException | RuntimeException e) {
      throw new IOException("cannot read --jwks %s: %s".formatted(location, e), e);
    }
  }

  /** Returns the text of each object in {@code keys}. It converts no value and does not recurse. */
  private static List<String> splitMembers(String set) throws IOException {
    List<String> members = null;
    // The parser refuses a byte order mark and unpaired surrogates. Masking them keeps the offsets.
    char[] masked = set.replace('\uFEFF', ' ').replaceAll("\\\\u[dD]", "\\\\u0").toCharArray();
    try (JsonParser parser = SET_FACTORY.createParser(ObjectReadContext.empty(), masked)) {
      checkState(parser.nextToken() == JsonToken.START_OBJECT, "the set is not a JSON object");
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (parser.nextToken() != JsonToken.START_ARRAY || !name.equals("keys")) {
          parser.skipChildren();
          continue;
        }
        members = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          int start = (int) parser.currentTokenLocation().getCharOffset();
          if (parser.skipChildren().currentToken() == JsonToken.END_OBJECT) {
            members.add(set.substring(start, (int) parser.currentLocation().getCharOffset()));
          }
        }
      }
    }
    if (members == null) {
      throw new IOException("the set has no array named keys");
    }
    return members;
  }

  /** RFC 7517, section 5: a key that is unsupported or malformed does not invalidate its set. */
  private static @Nullable Key tryParseKey(String member) {
    try {
      return tryCreateKey(JWK.parse(member));
    } catch (ParseException | JOSEException | RuntimeException _) {
      // The library throws a NullPointerException for some malformed keys.
      return null;
    }
  }

  /** The timeout covers the body too. */
  private static String fetchText(URI url) {
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    try {
      HttpResponse<String> response =
          client
              .sendAsync(
                  HttpRequest.newBuilder(url).build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(UTF_8), MAX_SET_BYTES))
              .orTimeout(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
              .join();
      checkState(response.statusCode() == 200, "the response has status=%s", response.statusCode());
      return response.body();
    } finally {
      client.shutdownNow();
    }
  }

  private String readText() throws IOException {
    if (url != null) {
      return fetchText(url);
    }
    try (InputStream input = Files.newInputStream(Path.of(location))) {
      return new String(input.readNBytes(MAX_SET_BYTES), UTF_8);
    }
  }

  private static @Nullable Key tryCreateKey(JWK jwk) throws JOSEException {
    Key key =
        switch (jwk) {
          case RSAKey rsa when rsa.toRSAPublicKey().getModulus().bitLength() >= MIN_RSA_BITS ->
              new Key(jwk, JWSAlgorithm.RS256, new RSASSAVerifier(rsa.toPublicJWK()));
          case ECKey ec when ec.getCurve().equals(Curve.P_256) ->
              new Key(jwk, JWSAlgorithm.ES256, new ECDSAVerifier(ec.toPublicJWK()));
          default -> null;
        };
    return key != null
            && (jwk.getKeyUse() == null || jwk.getKeyUse().equals(KeyUse.SIGNATURE))
            && (jwk.getAlgorithm() == null || jwk.getAlgorithm().equals(key.algorithm))
        ? key
        : null;
  }

  private static URI parseUrl(String text) {
    URI url = URI.create(text);
    String host = url.getHost();
    if (host == null
        || !("https".equals(url.getScheme())
            || ("http".equals(url.getScheme()) && Hosts.isLoopback(host)))) {
      throw new IllegalArgumentException(
          "--jwks %s must be a file, an https URL, or an http URL of a loopback address"
              .formatted(text));
    }
    return url;
  }
}
