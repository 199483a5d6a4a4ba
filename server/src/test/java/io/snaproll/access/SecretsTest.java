package io.snaproll.access;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SecretsTest {
  private static final String SECRET = "0123456789abcdef".repeat(4);

  @TempDir private Path directory;

  @Test
  void derivesTheSameKeyHoweverAnEditorSavedTheFile() throws IOException {
    List<String> expected = deriveKeys(SECRET.getBytes(UTF_8));
    String wrapped = SECRET.substring(0, 50) + "\r\n" + SECRET.substring(50);
    for (String text :
        List.of(
            SECRET + "\n",
            SECRET + "\r\n\r\n",
            "\uFEFF" + SECRET,
            "\n\n " + SECRET + " \t",
            wrapped)) {
      assertThat(deriveKeys(text.getBytes(UTF_8))).as(text).isEqualTo(expected);
    }
    assertThat(deriveKeys(("\uFEFF" + SECRET + "\r\n").getBytes(UTF_16LE))).isEqualTo(expected);
  }

  /** Other issuers depend on the derivation. The value is from `openssl kdf`. */
  @Test
  void derivesTheDocumentedKeyForEachPurpose() throws IOException {
    assertThat(deriveKeys(SECRET.getBytes(UTF_8)))
        .containsExactly("19aaf8246bdb616af06c5d3bf7ddc79d4ea8499c240bb279a0b5db72bcbddd5f");
    Secrets secrets = Secrets.read(directory.resolve("secret"));
    assertThat(secrets.deriveKeys("first"))
        .doesNotContainAnyElementsOf(secrets.deriveKeys("second"));
  }

  @Test
  void splitsSecretsAtEmptyLines() throws IOException {
    String other = "x".repeat(32);
    assertThat(deriveKeys((SECRET + "\r\n \r\n" + other).getBytes(UTF_8)))
        .containsExactly(
            deriveKeys(SECRET.getBytes(UTF_8)).getFirst(),
            deriveKeys(other.getBytes(UTF_8)).getFirst());
  }

  @Test
  void usesEveryByteOfABinaryFile() throws IOException {
    byte[] content = new byte[32];
    new SplittableRandom(1).nextBytes(content);
    content[10] = content[11] = content[31] = '\n';
    List<String> keys = deriveKeys(content);
    content[31] = ' ';

    assertThat(deriveKeys(content)).hasSize(1).isNotEqualTo(keys);
  }

  @Test
  void refusesAFileThatIsNoGoodSecret() {
    assertRefused("", "0 bytes");
    assertRefused("x".repeat(31) + " \n", "31 bytes");
    assertRefused(SECRET + "\n\nshort", "5 bytes");
    assertRefused((SECRET + "\n\n").repeat(5), "5 secrets");
    assertRefused(SECRET.repeat(1_000), "more than 16384 bytes");
    assertThatIOException()
        .isThrownBy(() -> Secrets.read(directory))
        .withMessageContaining("--secret-file " + directory);
  }

  private void assertRefused(String text, String expectedDetail) {
    assertThatIOException()
        .isThrownBy(() -> deriveKeys(text.getBytes(UTF_8)))
        .withMessageContainingAll("--secret-file", expectedDetail)
        .withMessageNotContaining(SECRET);
  }

  private List<String> deriveKeys(byte[] content) throws IOException {
    return Secrets.read(Files.write(directory.resolve("secret"), content))
        .deriveKeys("snaproll token v1")
        .stream()
        .map(key -> HexFormat.of().formatHex(key.getEncoded()))
        .toList();
  }
}
