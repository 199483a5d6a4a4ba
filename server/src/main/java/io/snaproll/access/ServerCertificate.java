package io.snaproll.access;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProtocols;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.util.encoders.DecoderException;

/**
 * The certificate that a node presents to clients, from PEM files that may be replaced while it
 * runs. A pair that is unreadable or half replaced never takes the place of a working one. One
 * thread calls {@link #reload}.
 */
public final class ServerCertificate {
  private static final int MAX_HANDSHAKE_COUNT = 4_096;

  /** The options {@code --tls-cert} and {@code --tls-key}. */
  public record PemFiles(Path certificateFile, Path keyFile) {}

  private final PemFiles files;
  private final TlsContext context;
  private List<X509Certificate> chain;

  public ServerCertificate(PemFiles files) throws IOException {
    this.files = files;
    chain = readChain();
    context = new TlsContext(configure(chain), MAX_HANDSHAKE_COUNT);
  }

  public TlsContext getContext() {
    return context;
  }

  /** Returns whether the files hold another certificate, which new connections then get. */
  public boolean reload() throws IOException {
    List<X509Certificate> currentChain = readChain();
    if (currentChain.equals(chain)) {
      return false;
    }
    context.replace(configure(currentChain));
    chain = currentChain;
    return true;
  }

  private SslContextBuilder configure(List<X509Certificate> certificates) throws IOException {
    PrivateKey key = readKey();
    if (!isKeyPair(key, certificates.getFirst())) {
      throw new IOException(
          "--tls-key %s is not the RSA or EC key of the first certificate in --tls-cert %s"
              .formatted(files.keyFile(), files.certificateFile()));
    }
    return SslContextBuilder.forServer(key, certificates)
        .protocols(SslProtocols.TLS_v1_3, SslProtocols.TLS_v1_2)
        .applicationProtocolConfig(
            new ApplicationProtocolConfig(
                ApplicationProtocolConfig.Protocol.ALPN,
                ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                ApplicationProtocolNames.HTTP_2,
                ApplicationProtocolNames.HTTP_1_1));
  }

  private List<X509Certificate> readChain() throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Object object : readPem("--tls-cert", files.certificateFile())) {
      if (object instanceof X509CertificateHolder holder) {
        try {
          certificates.add(new JcaX509CertificateConverter().getCertificate(holder));
        } catch (GeneralSecurityException e) {
          throw new IOException("--tls-cert %s: %s".formatted(files.certificateFile(), e), e);
        }
      }
    }
    if (certificates.isEmpty()) {
      throw new IOException("--tls-cert " + files.certificateFile() + " has no PEM certificate");
    }
    return certificates;
  }

  private PrivateKey readKey() throws IOException {
    for (Object object : readPem("--tls-key", files.keyFile())) {
      Object content = object instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : object;
      if (content instanceof PrivateKeyInfo info) {
        return new JcaPEMKeyConverter().getPrivateKey(info);
      }
    }
    throw new IOException("--tls-key " + files.keyFile() + " has no unencrypted PEM private key");
  }

  private static List<Object> readPem(String option, Path file) throws IOException {
    try {
      // The parser would take a byte order mark for a part of the first line.
      String text = Files.readString(file, ISO_8859_1).replaceFirst("^\\P{ASCII}+", "");
      PEMParser parser = new PEMParser(new StringReader(text));
      List<Object> objects = new ArrayList<>();
      for (Object object = parser.readObject(); object != null; object = parser.readObject()) {
        objects.add(object);
      }
      return objects;
    } catch (IOException | DecoderException e) {
      throw new IOException("cannot read %s %s: %s".formatted(option, file, e), e);
    }
  }

  private static boolean isKeyPair(PrivateKey key, X509Certificate certificate) {
    try {
      Signature signature =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }
}
