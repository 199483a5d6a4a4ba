package io.snaproll.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Uninterruptibles;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import com.sun.net.httpserver.HttpServer;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class IdentityProviderTest {
  private static final String VALID_CLAIMS = "'iss':'idp','aud':'tiles','exp':2000";
  private static final String ADMIN_CLAIMS = "{" + VALID_CLAIMS + ",'role':'admin'}";
  private static final ClaimMapping MAPPING =
      new ClaimMapping(
          "realm.groups",
          Map.of("shop owners", AccessRole.SELLER, "cn=bi,o=x", AccessRole.ANALYST),
          "https://example.com/seller",
          "seller_id",
          "email");

  @TempDir private Path directory;
  private ECKey key;
  private ProviderKeys keys;

  @BeforeEach
  void createKeys() throws Exception {
    key = new ECKeyGenerator(Curve.P_256).keyID("a").generate();
    keys = new ProviderKeys(writeKeys(key));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'realm':{'groups':['x',7,'cn=bi,o=x']},'email':'auth0|a/b%'        ; analyst/auth0|a%2Fb%25
          'realm':{'groups':'cn=bi,o=x'},'https://example.com/seller':1 ; analyst/default
          'realm':{'groups':'shop owners'},'https://example.com/seller':[42] ; seller/seller_id=42
          'realm.groups':['shop owners'],'https://example.com/seller':'a=b'  ; seller/seller_id=a=b
          """)
  void mapsClaimsToAPrincipal(String claims, String expected) throws Exception {
    String token = signClaims("{" + VALID_CLAIMS + "," + claims + "}", key);

    assertThat(createAuthenticator(MAPPING).authenticate(token).getPrincipal())
        .hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'realm':{'groups':'former cn=bi,o=x'}                              ; names no known role
          'realm':{'groups':['admin']},'role':'admin'                        ; names no known role
          'realm':{'groups':['shop owners','cn=bi,o=x']}                     ; names several roles
          'realm':{'groups':['shop owners']},'filter':'seller_id=1'          ; needs a filter
          'realm':{'groups':['shop owners']},'https://example.com/seller':[] ; string or an integer
          'realm':{'groups':['shop owners']},'https://example.com/seller':'' ; COLUMN=VALUE
          """)
  void refusesClaimsThatDescribeNoSingleCaller(String claims, String expected) throws Exception {
    String token = signClaims("{" + VALID_CLAIMS + "," + claims + "}", key);

    assertRefused(createAuthenticator(MAPPING), token, expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          'iss':'idp/','aud':'tiles','exp':2000            ; iss=idp/
          'aud':'tiles','exp':2000                         ; iss=null
          'iss':'idp','aud':[],'exp':2000                  ; aud=[]
          'iss':'idp','aud':'lake','exp':2000              ; aud=[lake]
          'iss':'idp','exp':2000                           ; aud=null
          'iss':'idp','aud':'tiles'                        ; no exp
          'iss':'idp','aud':'tiles','exp':1000             ; expired
          'iss':'idp','aud':'tiles','exp':2000,'nbf':1061  ; not valid before
          """)
  void checksIssuerAudienceAndLifetime(String claims, String expected) throws Exception {
    String token = signClaims("{'role':'admin'," + claims + "}", key);

    assertRefused(createAuthenticator(ClaimMapping.DEFAULT), token, expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'alg':'none'}",
        "{'alg':'RS256','kid':'a'}",
        "{'alg':'ES256','kid':{}}",
        "{'alg':'ES256','jwk':{'kty':'RSA','n':'AA','e':'AA','oth':[{}]}}",
        "null",
        "[",
        " "
      })
  void refusesAnotherHeaderOverAValidSignature(String header) throws Exception {
    String token = signClaims(ADMIN_CLAIMS, key);
    String edited =
        Base64URL.encode(header.replace('\'', '"')) + token.substring(token.indexOf('.'));

    assertRefused(createAuthenticator(ClaimMapping.DEFAULT), edited, "token");
  }

  @Test
  void splitsScopesAndFindsAFieldOfANamespacedClaim() throws Exception {
    ClaimMapping mapping = new ClaimMapping("scope", Map.of(), "https://a.com/app.id", "id", "sub");
    String claims = "{" + VALID_CLAIMS + ",'scope':'openid seller','https://a.com/app':{'id':7}}";

    assertThat(createAuthenticator(mapping).authenticate(signClaims(claims, key)).getPrincipal())
        .hasToString("seller/id=7");
  }

  @Test
  void refusesThePublicKeyAsASecretAndASignatureOfZeros() throws Exception {
    TokenAuthenticator authenticator = createAuthenticator(ClaimMapping.DEFAULT);
    JWSSigner signer = new MACSigner(key.toECPublicKey().getEncoded());
    String token = signClaims(ADMIN_CLAIMS, key);

    assertRefused(authenticator, sign(ADMIN_CLAIMS, JWSAlgorithm.HS256, "a", signer), "RS256");
    assertRefused(
        authenticator,
        token.substring(0, token.lastIndexOf('.') + 1) + Base64URL.encode(new byte[64]),
        "no key");
  }

  @Test
  void cachedTokenEndsWithItsKeyButNotWithAFailedReload() throws Exception {
    TokenAuthenticator authenticator = createAuthenticator(ClaimMapping.DEFAULT);
    ECKey nextKey = new ECKeyGenerator(Curve.P_256).keyID("b").generate();
    String token = signClaims(ADMIN_CLAIMS, key);
    String nextToken = signClaims(ADMIN_CLAIMS, nextKey);
    assertThat(authenticator.authenticate(token).role()).isEqualTo(AccessRole.ADMIN);
    assertRefused(authenticator, nextToken, "kid='b'");

    Files.writeString(directory.resolve("jwks.json"), "{\"keys\":[");
    assertThatIOException().isThrownBy(() -> keys.reloadIfDue(0));
    assertThat(authenticator.authenticate(token).role()).isEqualTo(AccessRole.ADMIN);
    writeKeys(nextKey);
    keys.reloadIfDue(0);

    assertThat(authenticator.authenticate(nextToken).role()).isEqualTo(AccessRole.ADMIN);
    assertRefused(authenticator, token, "kid='a'");
  }

  static List<Named<String>> listUnsupportedKeys() {
    return Stream.of(
            "{'kty':'EC','crv':'BP-256','use':'enc','x':'AQ','y':'AQ'}",
            "{'kty':'RSA','n':'AQ','e':'AQAB','key_ops':['unknown']}",
            "{'kty':'RSA','e':'AQAB'}",
            "{'kty':'RSA','n':'AQ','e':'AQAB'}",
            "{'kid':'no type'}",
            "7",
            "null",
            "{'kty':'RSA','exp':1e999}",
            "{'\\ud800':1}",
            "{'kid':'\u00e9','kid':'twice'}",
            "{'exp':%s}".formatted("9".repeat(100_000)),
            "{'%s':1}".formatted("x".repeat(100_000)),
            "{'x':%s}".formatted("[".repeat(200_000) + "]".repeat(200_000)))
        .map(key -> Named.of(Ascii.truncate(key, 60, "..."), key))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listUnsupportedKeys")
  void rotatesKeysBesideAnUnsupportedOne(String unsupportedKey) throws Exception {
    TokenAuthenticator authenticator = createAuthenticator(ClaimMapping.DEFAULT);
    String oldToken = signClaims(ADMIN_CLAIMS, key);
    assertThat(authenticator.authenticate(oldToken).role()).isEqualTo(AccessRole.ADMIN);
    ECKey newKey = new ECKeyGenerator(Curve.P_256).keyID("b").generate();
    Files.writeString(
        Path.of(writeKeys()),
        "{\"keys\":[%s,%s]}".formatted(unsupportedKey.replace('\'', '"'), newKey.toPublicJWK()));

    keys.reloadIfDue(0);

    assertThat(authenticator.authenticate(signClaims(ADMIN_CLAIMS, newKey)).role())
        .isEqualTo(AccessRole.ADMIN);
    assertRefused(authenticator, oldToken, "kid='a'");
  }

  @Test
  void readsASetThatStartsWithAByteOrderMark() throws Exception {
    TokenAuthenticator authenticator = createAuthenticator(ClaimMapping.DEFAULT);
    ECKey newKey = new ECKeyGenerator(Curve.P_256).keyID("b").generate();
    Files.writeString(
        Path.of(writeKeys()), "\uFEFF{\"keys\":[%s]}".formatted(newKey.toPublicJWK()));

    keys.reloadIfDue(0);

    assertThat(authenticator.authenticate(signClaims(ADMIN_CLAIMS, newKey)).role())
        .isEqualTo(AccessRole.ADMIN);
    assertRefused(authenticator, signClaims(ADMIN_CLAIMS, key), "kid='a'");
  }

  @Test
  @Timeout(30)
  void reloadEndsWhenTheProviderSendsItsBodyTooSlowly() throws Exception {
    HttpServer provider =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    provider.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          for (int count = 0; count < 200; count++) {
            exchange.getResponseBody().write(' ');
            exchange.getResponseBody().flush();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
          }
        });
    provider.start();
    try {
      ProviderKeys slowKeys =
          new ProviderKeys("http://localhost:" + provider.getAddress().getPort());

      assertThatIOException()
          .isThrownBy(() -> slowKeys.reloadIfDue(0))
          .withMessageContaining("Timeout");
    } finally {
      provider.stop(0);
    }
  }

  @Test
  void refusesASetWithoutAUsableKeyAndAUrlWithoutTls() throws Exception {
    String file =
        writeKeys(
            new RSAKeyGenerator(1_024, true).generate(),
            new ECKeyGenerator(Curve.P_384).generate(),
            new ECKeyGenerator(Curve.P_256).keyUse(KeyUse.ENCRYPTION).generate());

    assertThatIOException()
        .isThrownBy(() -> new ProviderKeys(file))
        .withMessageContaining("no signing key");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new ProviderKeys("http://idp.invalid/keys"))
        .withMessageContaining("https");
  }

  private TokenAuthenticator createAuthenticator(ClaimMapping mapping) {
    return new TokenAuthenticator(
        Secrets.createRandom(),
        new IdentityProvider(keys, "idp", "tiles", mapping),
        "lake",
        () -> 1_000_000);
  }

  private String writeKeys(JWK... jwks) throws IOException {
    String text = new JWKSet(List.of(jwks)).toString();
    return Files.writeString(directory.resolve("jwks.json"), text).toString();
  }

  private static String signClaims(String claims, ECKey signingKey) throws JOSEException {
    return sign(claims, JWSAlgorithm.ES256, signingKey.getKeyID(), new ECDSASigner(signingKey));
  }

  private static String sign(String claims, JWSAlgorithm algorithm, String keyId, JWSSigner signer)
      throws JOSEException {
    JWSObject token =
        new JWSObject(
            new JWSHeader.Builder(algorithm).keyID(keyId).build(),
            new Payload(claims.replace('\'', '"')));
    token.sign(signer);
    return token.serialize();
  }

  private static void assertRefused(TokenAuthenticator authenticator, String token, String detail) {
    assertThatThrownBy(() -> authenticator.authenticate(token))
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAUTHENTICATED))
        .hasMessageContaining(detail);
  }
}
