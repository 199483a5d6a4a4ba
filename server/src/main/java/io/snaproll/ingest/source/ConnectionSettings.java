package io.snaproll.ingest.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The content of a file of {@code node --connection}. The URL may hold a credential too. */
public record ConnectionSettings(String url, String user, String password) {
  private static final String REDACTED = "[redacted]";
  private static final int MAX_MESSAGE_LENGTH = 2_000;
  private static final Pattern URL_PASSWORD =
      Pattern.compile("(?i)password\\d?=([^&;,)]+)|//[^/:@]*:([^/@]+)@");

  /** Reads a properties file. No error quotes its content. */
  public static ConnectionSettings load(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader reader = Files.newBufferedReader(file, UTF_8)) {
      properties.load(reader);
    }
    String url = properties.getProperty("url", "").strip();
    String user = properties.getProperty("user", "").strip();
    if (!url.startsWith("jdbc:")
        || user.isEmpty()
        || !Set.of("url", "user", "password").containsAll(properties.stringPropertyNames())) {
      throw new IllegalArgumentException(
          file + " must have url=jdbc:..., user=... and optionally password=..., and nothing else");
    }
    return new ConnectionSettings(url, user, properties.getProperty("password", ""));
  }

  /** Returns the text of {@code failure} without the URL and the passwords, for logs and users. */
  String describeFailure(Throwable failure) {
    Throwable cause = Throwables.getRootCause(failure);
    String text = String.valueOf(failure.getMessage());
    if (!(failure instanceof SourceStoppedException || failure instanceof CopyRequiredException)
        && !text.contains(String.valueOf(cause))) {
      text = cause.equals(failure) ? failure.toString() : text + ": " + cause;
    }
    text = text.replace(url, REDACTED);
    for (Matcher matcher = URL_PASSWORD.matcher(url); matcher.find(); ) {
      text = text.replace(matcher.group(matcher.group(1) == null ? 2 : 1), REDACTED);
    }
    return Ascii.truncate(
        password.isEmpty() ? text : text.replace(password, REDACTED), MAX_MESSAGE_LENGTH, "...");
  }

  @Override
  public String toString() {
    return "ConnectionSettings" + REDACTED;
  }
}
