package io.snaproll.access;

import io.snaproll.access.ServerCertificate.PemFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Secrets, callers and certificates for tests. */
public final class TestCredentials {
  private TestCredentials() {}

  /** Returns the secrets of a file that has one secret for each name. */
  public static Secrets createSecrets(Path directory, String... names) {
    StringBuilder text = new StringBuilder();
    for (String name : names) {
      text.append(name).append("-".repeat(32)).append("\n\n");
    }
    try {
      return Secrets.read(Files.writeString(Files.createTempFile(directory, "secret", ""), text));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Caller createSeller(String filterText) {
    return new Caller(AccessRole.SELLER, Caller.DEFAULT_SUBJECT, RowFilter.parse(filterText));
  }

  /** Writes a self-signed certificate. An RSA key gets the PKCS #1 form, an EC key PKCS #8. */
  public static PemFiles writeCertificate(Path directory, String name, KeyPair keys)
      throws Exception {
    boolean isRsa = keys.getPrivate().getAlgorithm().equals("RSA");
    X500Principal subject = new X500Principal("CN=" + name);
    PemFiles files =
        new PemFiles(directory.resolve(name + ".crt"), directory.resolve(name + ".key"));
    writePem(
        files.certificateFile(),
        new JcaX509v3CertificateBuilder(
                subject,
                BigInteger.ONE,
                Date.from(Instant.EPOCH),
                Date.from(Instant.now().plus(Duration.ofDays(1))),
                subject,
                keys.getPublic())
            .build(
                new JcaContentSignerBuilder(isRsa ? "SHA256withRSA" : "SHA256withECDSA")
                    .build(keys.getPrivate())));
    writePem(
        files.keyFile(),
        isRsa ? keys.getPrivate() : new JcaPKCS8Generator(keys.getPrivate(), null));
    return files;
  }

  private static void writePem(Path file, Object object) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file);
        JcaPEMWriter pem = new JcaPEMWriter(writer)) {
      pem.writeObject(object);
    }
  }
}
