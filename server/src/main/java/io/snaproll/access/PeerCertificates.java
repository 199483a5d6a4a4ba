package io.snaproll.access;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.math.BigInteger;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.KeyPair;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.crypto.SecretKey;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues and checks the certificates of nodes. A certificate's subject lists an HMAC of its public
 * key under each secret, and is trusted if one of them is right. TLS proves that the peer has the
 * private key, so a copied certificate is useless. Nodes connect whenever they share one secret,
 * which allows rotation, and neither host names nor clocks take part. Thread-safe.
 */
final class PeerCertificates extends X509ExtendedTrustManager {
  private static final Instant NO_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

  private final List<SecretKey> keys;

  PeerCertificates(Secrets secrets, String lakeId) {
    keys = secrets.deriveKeys("snaproll peer v1 " + lakeId);
  }

  X509Certificate issue(KeyPair keyPair) {
    X500Principal subject = new X500Principal(String.join(",", computeNames(keyPair.getPublic())));
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              new JcaX509v3CertificateBuilder(
                      subject,
                      BigInteger.ONE,
                      Date.from(Instant.EPOCH),
                      Date.from(NO_EXPIRY),
                      subject,
                      keyPair.getPublic())
                  .build(
                      new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate())));
    } catch (CertificateException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create the node's certificate", e);
    }
  }

  private List<String> computeNames(PublicKey publicKey) {
    return keys.stream()
        .map(key -> "CN=" + Hashing.hmacSha256(key).hashBytes(publicKey.getEncoded()))
        .toList();
  }

  private void checkTrusted(X509Certificate[] chain) throws CertificateException {
    List<String> names = Splitter.on(',').splitToList(chain[0].getSubjectX500Principal().getName());
    for (String expected : computeNames(chain[0].getPublicKey())) {
      if (names.stream().anyMatch(name -> equalsInConstantTime(name, expected))) {
        return;
      }
    }
    throw new CertificateException("the peer has another --secret-file or lake");
  }

  private static boolean equalsInConstantTime(String first, String second) {
    return MessageDigest.isEqual(
        first.getBytes(StandardCharsets.UTF_8), second.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkTrusted(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkTrusted(chain);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkTrusted(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkTrusted(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkTrusted(chain);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkTrusted(chain);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
