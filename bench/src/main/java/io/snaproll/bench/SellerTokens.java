package io.snaproll.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.spec.HKDFParameterSpec;

/**
 * A token with the seller role for each seller, signed as an application's login service would.
 * Running {@code snaproll token} for each of them would take days. Thread-safe.
 */
final class SellerTokens {
  private static final String MAC_ALGORITHM = "HmacSHA256";
  private static final String HEADER = encodeBase64("{\"alg\":\"HS256\"}".getBytes(UTF_8));

  private final long expirySeconds = Instant.now().plus(Duration.ofDays(7)).getEpochSecond();
  private final Map<Integer, String> tokensBySellerId = new ConcurrentHashMap<>();
  private final Map<Integer, String> analystTokensBySellerId = new ConcurrentHashMap<>();
  private final Mac mac;

  /** Signs with the first line of {@code secretFile}. */
  SellerTokens(Path secretFile) {
    try {
      String secret = Files.readString(secretFile).strip().lines().findFirst().orElse("").strip();
      var derivation =
          HKDFParameterSpec.ofExtract()
              .addIKM(secret.getBytes(UTF_8))
              .thenExpand("snaproll token v1".getBytes(UTF_8), 32);
      mac = Mac.getInstance(MAC_ALGORITHM);
      mac.init(KDF.getInstance("HKDF-SHA256").deriveKey(MAC_ALGORITHM, derivation));
    } catch (IOException | GeneralSecurityException e) {
      throw new RunFailedException("cannot read --secret-file=%s: %s".formatted(secretFile, e));
    }
  }

  String getToken(int sellerId) {
    return tokensBySellerId.computeIfAbsent(
        sellerId, id -> issueToken("seller", "filter", "seller_id=" + id));
  }

  String getAnalystToken(int sellerId) {
    return analystTokensBySellerId.computeIfAbsent(
        sellerId, id -> issueRoleToken("analyst", "dashboard-" + id));
  }

  String issueRoleToken(String role, String subject) {
    return issueToken(role, "sub", subject);
  }

  private synchronized String issueToken(String role, String claimName, String claimValue) {
    Map<String, Object> claims = Map.of("role", role, claimName, claimValue, "exp", expirySeconds);
    String content = HEADER + "." + encodeBase64(ApiClient.JSON.writeValueAsBytes(claims));
    return content + "." + encodeBase64(mac.doFinal(content.getBytes(UTF_8)));
  }

  private static String encodeBase64(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
