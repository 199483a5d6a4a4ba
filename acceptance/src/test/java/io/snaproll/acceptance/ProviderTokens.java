package io.snaproll.acceptance;

import static io.snaproll.acceptance.Fixtures.formatJson;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.Signature;
import java.security.interfaces.RSAPublicKey;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;

/** The keys and tokens of the issuer https://login.example.com/, for the audience "tiles". */
public final class ProviderTokens {
  private ProviderTokens() {}

  public static String formatKeySet(KeyPair pair) {
    RSAPublicKey key = (RSAPublicKey) pair.getPublic();
    return formatJson(
        "{'keys':[{'kty':'RSA','use':'sig','kid':'%d','n':'%s','e':'AQAB'}]}",
        key.hashCode(), encodeModulus(key.getModulus()));
  }

  public static String signToken(KeyPair key, String claims) throws GeneralSecurityException {
    String header =
        formatJson("{'alg':'RS256','typ':'at+jwt','kid':'%d'}", key.getPublic().hashCode());
    String payload =
        formatJson(
            "{'iss':'https://login.example.com/','aud':['other','tiles'],'exp':%d,%s}",
            Instant.now().getEpochSecond() + 3_600, claims);
    String content =
        encodeBytes(header.getBytes(UTF_8)) + "." + encodeBytes(payload.getBytes(UTF_8));
    Signature signature = Signature.getInstance("SHA256withRSA");
    signature.initSign(key.getPrivate());
    signature.update(content.getBytes(UTF_8));
    return content + "." + encodeBytes(signature.sign());
  }

  /** The first byte is only the sign. */
  private static String encodeModulus(BigInteger modulus) {
    byte[] bytes = modulus.toByteArray();
    return encodeBytes(Arrays.copyOfRange(bytes, 1, bytes.length));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
