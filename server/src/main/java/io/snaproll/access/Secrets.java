package io.snaproll.access;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.List;
import java.util.regex.Pattern;
import javax.crypto.KDF;
import javax.crypto.SecretKey;
import javax.crypto.spec.HKDFParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * The content of a secret file. A secret is used only through keys derived for one purpose each.
 *
 * <p>In a text file, empty lines separate secrets, and other white space and a byte order mark are
 * ignored: an editor does not change the keys, and wrapped base64 is one secret. Any other file is
 * one binary secret.
 */
public final class Secrets {
  private static final int MIN_SECRET_BYTES = 32;
  private static final int MAX_FILE_BYTES = 16 * 1024;
  private static final int MAX_SECRET_COUNT = 4;
  private static final int KEY_BYTES = 32;
  private static final String REMEDY = "create one with `openssl rand -hex 32`";
  private static final Pattern EMPTY_LINE = Pattern.compile("\\n\\s*\\n");
  private static final CharMatcher IGNORED = CharMatcher.whitespace().or(CharMatcher.is('\uFEFF'));
  private static final CharMatcher BINARY = CharMatcher.javaIsoControl().and(IGNORED.negate());

  private final List<byte[]> secrets;

  private Secrets(List<byte[]> secrets) {
    this.secrets = secrets;
  }

  /** Returns a secret that only this process knows. */
  public static Secrets createRandom() {
    byte[] secret = new byte[MIN_SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return new Secrets(List.of(secret));
  }

  public static Secrets read(Path file) throws IOException {
    byte[] content;
    try (InputStream input = Files.newInputStream(file)) {
      content = input.readNBytes(MAX_FILE_BYTES + 1);
    } catch (IOException e) {
      throw new IOException("cannot read --secret-file %s: %s".formatted(file, e), e);
    }
    if (content.length > MAX_FILE_BYTES) {
      throw new IOException(
          "--secret-file %s has more than %d bytes; %s".formatted(file, MAX_FILE_BYTES, REMEDY));
    }
    String text = decodeText(content);
    List<byte[]> secrets = text == null ? List.of(content) : splitSecrets(text);
    if (secrets.size() > MAX_SECRET_COUNT) {
      throw new IOException(
          "--secret-file %s has %d secrets; the limit is %d"
              .formatted(file, secrets.size(), MAX_SECRET_COUNT));
    }
    int minLength = secrets.stream().mapToInt(secret -> secret.length).min().orElse(0);
    if (minLength < MIN_SECRET_BYTES) {
      throw new IOException(
          "--secret-file %s has a secret of %d bytes, below the minimum of %d; %s"
              .formatted(file, minLength, MIN_SECRET_BYTES, REMEDY));
    }
    return new Secrets(secrets);
  }

  /** Returns an HMAC-SHA256 key for each secret, in the order of the file. */
  List<SecretKey> deriveKeys(String purpose) {
    return secrets.stream().map(secret -> deriveKey(secret, purpose)).toList();
  }

  private static SecretKey deriveKey(byte[] secret, String purpose) {
    try {
      return KDF.getInstance("HKDF-SHA256")
          .deriveKey(
              "HmacSHA256",
              HKDFParameterSpec.ofExtract()
                  .addIKM(secret)
                  .thenExpand(purpose.getBytes(UTF_8), KEY_BYTES));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks HKDF-SHA256", e);
    }
  }

  /** Returns null for a binary file. PowerShell saves text as UTF-16 with a byte order mark. */
  private static @Nullable String decodeText(byte[] content) {
    ByteBuffer bytes = ByteBuffer.wrap(content);
    char mark = content.length < 2 ? 0 : bytes.getChar(0);
    try {
      String text =
          (mark == 0xFEFF || mark == 0xFFFE ? UTF_16 : UTF_8).newDecoder().decode(bytes).toString();
      return BINARY.matchesAnyOf(text) ? null : text;
    } catch (CharacterCodingException e) {
      return null;
    }
  }

  private static List<byte[]> splitSecrets(String text) {
    return EMPTY_LINE
        .splitAsStream(text)
        .map(paragraph -> IGNORED.removeFrom(paragraph).getBytes(UTF_8))
        .filter(secret -> secret.length > 0)
        .toList();
  }
}
