package io.snaproll.access;

import static io.snaproll.access.TestCredentials.createSecrets;
import static io.snaproll.access.TestCredentials.createSeller;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TokenAuthenticatorTest {
  private static final Instant EXPIRY_TIME = Instant.ofEpochSecond(2_000);
  private static final Caller SELLER = createSeller("seller_id=42");
  private static final String HEADER = "{'alg':'HS256','typ':'JWT'}";

  @TempDir private Path directory;
  private Secrets secrets;
  private Tokens tokens;
  private TokenAuthenticator authenticator;
  private long timeMillis = 1_000_000;

  @BeforeEach
  void createAuthenticator() {
    secrets = createSecrets(directory, "new", "old");
    tokens = new Tokens(secrets);
    authenticator = new TokenAuthenticator(secrets, null, "lake", () -> timeMillis, 100_000);
  }

  @Test
  void refusesACachedTokenFromItsExpiryOn() {
    String token = tokens.issue(SELLER, null, EXPIRY_TIME);
    timeMillis = EXPIRY_TIME.toEpochMilli() - 1;
    assertThat(authenticator.authenticate(token)).isEqualTo(SELLER);
    timeMillis++;
    assertRefused(token, "expired at " + EXPIRY_TIME);
  }

  @Test
  void signsWithTheFirstSecretAndAcceptsAny() {
    assertThat(authenticator.authenticate(issueWithSecret("old"))).isEqualTo(SELLER);
    assertThat(tokens.issue(SELLER, null, EXPIRY_TIME)).isEqualTo(issueWithSecret("new"));
    assertRefused(issueWithSecret("other"), "this node's secret");
  }

  @Test
  void refusesATokenForAnotherLake() {
    assertThat(authenticator.authenticate(tokens.issue(SELLER, "lake", EXPIRY_TIME)))
        .isEqualTo(SELLER);
    assertRefused(tokens.issue(SELLER, "staging", EXPIRY_TIME), "aud=[staging]");
  }

  @Test
  void acceptsATokenOfAnotherIssuer() {
    String token =
        sign(
            HEADER, "{'role':'seller','filter':'seller_id=42','exp':2000,'nbf':1060,'iss':'shop'}");
    assertThat(authenticator.authenticate(token)).isEqualTo(SELLER);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'role':'admin'} | no exp claim
          {'exp':2000} | role=null
          {'role':'root','exp':2000} | role=root
          {'role':'seller','exp':2000} | needs a filter
          {'role':'seller','filter':'seller_id=','exp':2000} | COLUMN=VALUE
          {'role':'seller','filter':{'seller_id':42},'exp':2000} | JWT
          {'role':'analyst','filter':'seller_id=42','exp':2000} | needs role seller
          {'role':'writer','sub':'a\\nb','exp':2000} | no control character
          {'role':'admin','aud':[],'exp':2000} | aud=[]
          {'role':'admin','nbf':1500,'exp':2000} | not valid before
          {'role':'admin','nbf':1799439197000000000,'exp':2000} | nbf=1799439197000000000 is out of range
          {'role':'admin','nbf':1e30,'exp':2000} | out of range
          {'role':'admin','exp':-9223372037854775} | out of range
          {'role':'seller','filter':'city=\\ud83d','exp':2000} | unpaired surrogate
          {'role':'admin','exp':'never'} | JWT
          {'role':'admin','aud':[1],'exp':2000} | JWT
          null | JWT
          """)
  void refusesInvalidClaims(String claims, String expectedDetail) {
    assertRefused(sign(HEADER, claims), expectedDetail);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'alg':'none'}",
        "{'alg':'HS512'}",
        "{'alg':'RS256'}",
        "{'alg':null}",
        "{'alg':'HS256','crit':['x'],'x':1}",
        "{'alg':'HS256','jwk':{}}",
        "{'alg':'HS256','x5c':[null]}",
        "{}",
        "[]",
        ""
      })
  void refusesAnyOtherHeader(String header) {
    String token = sign(header, "{'role':'admin','exp':2000}");
    assertRefused(token, "token");
    assertRefused(token.substring(0, token.lastIndexOf('.') + 1), "token");
  }

  /** The JWT library throws a NullPointerException for these headers. */
  @ParameterizedTest
  @ValueSource(
      strings = {"null", "{'alg':'HS256','jwk':{'kty':'RSA','n':'AA','e':'AA','oth':[{}]}}"})
  void parsesNothingBeforeTheSignatureIsChecked(String header) {
    assertRefused(encodeJson(header) + ".e30.AAAA", "this node's secret");
  }

  @Test
  void refusesEveryEditOfACachedToken() {
    String token = tokens.issue(SELLER, null, EXPIRY_TIME);
    authenticator.authenticate(token);
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 5_000; i++) {
      int index = random.nextInt(token.length() + 1);
      String edited =
          token.substring(0, index)
              + (random.nextBoolean() ? "" : Character.toString(random.nextInt('!', 256)))
              + token.substring(Math.min(token.length(), index + random.nextInt(2)));
      if (!edited.equals(token)) {
        assertRefused(edited, "token");
      }
    }
  }

  @Test
  void boundsItsCache() {
    for (int sellerId = 0; sellerId < 2_000; sellerId++) {
      Caller seller = createSeller("seller_id=" + sellerId);
      assertThat(authenticator.authenticate(tokens.issue(seller, null, EXPIRY_TIME)))
          .isEqualTo(seller);
    }
    assertThat(authenticator.countCachedTokens()).isBetween(100L, 200L);
  }

  private String issueWithSecret(String name) {
    return new Tokens(createSecrets(directory, name)).issue(SELLER, null, EXPIRY_TIME);
  }

  private String sign(String header, String claims) {
    String content = encodeJson(header) + "." + encodeJson(claims);
    var hmac = Hashing.hmacSha256(secrets.deriveKeys("snaproll token v1").getFirst());
    return content + "." + encodeBytes(hmac.hashString(content, UTF_8).asBytes());
  }

  private static String encodeJson(String json) {
    return encodeBytes(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private void assertRefused(String token, String expectedDetail) {
    assertThatThrownBy(() -> authenticator.authenticate(token), "%s", token)
        .isInstanceOfSatisfying(
            RequestException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAUTHENTICATED))
        .hasMessageContaining(expectedDetail);
  }
}
