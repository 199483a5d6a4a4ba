package io.snaproll.ingest.source.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.shyiko.mysql.binlog.network.SSLMode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.snaproll.common.Hosts;
import io.snaproll.ingest.source.ConnectionSettings;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A {@code jdbc:mysql://} URL with the TLS properties of MySQL Connector/J. An unknown property is
 * refused, because ignoring it could protect the connection less than the URL asks. Unlike
 * Connector/J, it authenticates a server on another machine unless the URL says otherwise.
 */
final class MySqlUrl {
  private static final int DEFAULT_PORT = 3306;
  private static final Pattern URL =
      Pattern.compile("jdbc:mysql://([^/?,@()]+)(?:/([^?]*))?(?:\\?(.*))?");
  private static final String TRUST_STORE = "trustCertificateKeyStore";
  private static final String CLIENT_STORE = "clientCertificateKeyStore";
  private static final List<String> SUPPORTED_PROPERTIES =
      List.of(
          "sslMode",
          "useSSL",
          "requireSSL",
          "verifyServerCertificate",
          "tlsVersions",
          TRUST_STORE + "Url",
          TRUST_STORE + "Type",
          TRUST_STORE + "Password",
          CLIENT_STORE + "Url",
          CLIENT_STORE + "Type",
          CLIENT_STORE + "Password",
          "allowPublicKeyRetrieval",
          "user",
          "password");

  /** These configure only the JDBC API, which the connector does not use. */
  private static final Set<String> IGNORED_PROPERTIES =
      Set.of(
          "allowMultiQueries",
          "autoReconnect",
          "characterEncoding",
          "connectionTimeZone",
          "openTelemetry",
          "rewriteBatchedStatements",
          "serverTimezone",
          "useUnicode");

  private final HostAndPort address;
  private final String database;
  private final Map<String, String> properties = new HashMap<>();
  private final SSLMode sslMode;

  MySqlUrl(ConnectionSettings settings) {
    Matcher matcher = URL.matcher(settings.url());
    if (!matcher.matches()) {
      throw new SourceStoppedException(
          "the connection's url must be jdbc:mysql://HOST[:PORT][/DATABASE][?NAME=VALUE&...], with"
              + " one host; for a failover, use a DNS name or a proxy");
    }
    try {
      address = HostAndPort.fromString(matcher.group(1)).withDefaultPort(DEFAULT_PORT);
      database = matcher.group(2) == null ? "" : decodeComponent(matcher.group(2));
      if (matcher.group(3) != null) {
        Splitter.on('&').omitEmptyStrings().split(matcher.group(3)).forEach(this::addProperty);
      }
    } catch (IllegalArgumentException e) {
      // The cause quotes the URL, which may hold a password.
      throw new SourceStoppedException(
          "the connection's url has an invalid port or percent escape");
    }
    if (!settings.user().isEmpty()) {
      properties.put("user", settings.user());
    }
    if (!settings.password().isEmpty()) {
      properties.put("password", settings.password());
    }
    sslMode = parseSslMode();
  }

  HostAndPort getAddress() {
    return address;
  }

  String getDatabase() {
    return database;
  }

  String getUser() {
    return properties.getOrDefault("user", "");
  }

  String getPassword() {
    return properties.getOrDefault("password", "");
  }

  SSLMode getSslMode() {
    return sslMode;
  }

  boolean allowsPublicKeyRetrieval() {
    return getBoolean("allowPublicKeyRetrieval", true);
  }

  /** Layers TLS over {@code socket}. The handshake checks what {@code sslMode} demands. */
  SSLSocket createTlsSocket(Socket socket) throws IOException {
    SSLSocket tlsSocket =
        (SSLSocket)
            createTlsContext()
                .getSocketFactory()
                .createSocket(socket, address.getHost(), address.getPort(), true);
    SSLParameters parameters = tlsSocket.getSSLParameters();
    if (sslMode == SSLMode.VERIFY_IDENTITY) {
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
    }
    String versions = properties.get("tlsVersions");
    if (versions != null) {
      parameters.setProtocols(versions.split(",", -1));
    }
    tlsSocket.setSSLParameters(parameters);
    return tlsSocket;
  }

  private SSLContext createTlsContext() throws IOException {
    try {
      TrustManagerFactory trust = InsecureTrustManagerFactory.INSTANCE;
      if (sslMode == SSLMode.VERIFY_CA || sslMode == SSLMode.VERIFY_IDENTITY) {
        trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(loadKeyStore(TRUST_STORE));
      }
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(loadKeyStore(CLIENT_STORE), getStorePassword(CLIENT_STORE));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the key stores of the connection's url: " + e, e);
    }
  }

  private @Nullable KeyStore loadKeyStore(String prefix)
      throws IOException, GeneralSecurityException {
    String location = properties.get(prefix + "Url");
    if (location == null) {
      return null;
    }
    if (!location.startsWith("file:/")) {
      throw new SourceStoppedException(prefix + "Url must have the form file:/PATH");
    }
    KeyStore store = KeyStore.getInstance(properties.getOrDefault(prefix + "Type", "JKS"));
    try (InputStream input = Files.newInputStream(Path.of(URI.create(location)))) {
      store.load(input, getStorePassword(prefix));
    } catch (IOException e) {
      throw new IOException("cannot read %sUrl=%s: %s".formatted(prefix, location, e), e);
    }
    return store;
  }

  private char[] getStorePassword(String prefix) {
    return properties.getOrDefault(prefix + "Password", "").toCharArray();
  }

  private void addProperty(String assignment) {
    String[] parts = assignment.split("=", 2);
    if (IGNORED_PROPERTIES.contains(parts[0])) {
      return;
    }
    if (parts.length < 2 || !SUPPORTED_PROPERTIES.contains(parts[0])) {
      throw new SourceStoppedException(
          "the connection's url has the unsupported property %s; supported are %s"
              .formatted(parts.length < 2 ? "without a value" : parts[0], SUPPORTED_PROPERTIES));
    }
    properties.put(parts[0], decodeComponent(parts[1]));
  }

  private SSLMode parseSslMode() {
    String name = properties.get("sslMode");
    if (name != null) {
      try {
        return SSLMode.valueOf(Ascii.toUpperCase(name));
      } catch (IllegalArgumentException e) {
        throw new SourceStoppedException(
            "sslMode=%s is not one of %s".formatted(name, List.of(SSLMode.values())), e);
      }
    }
    if (!getBoolean("useSSL", true)) {
      return SSLMode.DISABLED;
    }
    if (getBoolean("verifyServerCertificate", properties.containsKey(TRUST_STORE + "Url"))) {
      return SSLMode.VERIFY_CA;
    }
    if (!properties.containsKey("verifyServerCertificate")
        && !Hosts.isLoopback(address.getHost())) {
      return SSLMode.VERIFY_IDENTITY;
    }
    return getBoolean("requireSSL", false) ? SSLMode.REQUIRED : SSLMode.PREFERRED;
  }

  private boolean getBoolean(String name, boolean defaultValue) {
    String value = properties.getOrDefault(name, Boolean.toString(defaultValue));
    return switch (Ascii.toLowerCase(value)) {
      case "true", "yes" -> true;
      case "false", "no" -> false;
      default -> throw new SourceStoppedException("%s=%s is not a boolean".formatted(name, value));
    };
  }

  private static String decodeComponent(String text) {
    return URLDecoder.decode(text.replace("+", "%2B"), UTF_8);
  }
}
