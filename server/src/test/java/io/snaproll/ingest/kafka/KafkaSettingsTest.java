package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KafkaSettingsTest {
  private static final String ALLOWED_URLS = "org.apache.kafka.sasl.oauthbearer.allowed.urls";
  private static final String OAUTH_PACKAGE = "org.apache.kafka.common.security.oauthbearer.";

  /** A client logs in when it is created, before it connects. */
  @Test
  void clientLogsInWithOauth(@TempDir Path directory) throws IOException {
    String token =
        Stream.of("{\"alg\":\"RS256\"}", "{\"sub\":\"node\",\"iat\":1,\"exp\":9999999999}", "sig")
            .map(
                part ->
                    Base64.getUrlEncoder().withoutPadding().encodeToString(part.getBytes(UTF_8)))
            .collect(Collectors.joining("."));
    String url = Files.writeString(directory.resolve("token"), token).toUri().toString();
    System.setProperty(ALLOWED_URLS, url);
    try (ServerSocket broker = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      Map<String, String> properties =
          Map.of(
              "bootstrap.servers",
              "127.0.0.1:" + broker.getLocalPort(),
              "security.protocol",
              "SASL_PLAINTEXT",
              "sasl.mechanism",
              "OAUTHBEARER",
              "sasl.oauthbearer.token.endpoint.url",
              url,
              "sasl.login.callback.handler.class",
              OAUTH_PACKAGE + "OAuthBearerLoginCallbackHandler",
              "sasl.jaas.config",
              OAUTH_PACKAGE + "OAuthBearerLoginModule required;");
      KafkaSettings settings = new KafkaSettings(properties, Map.of(), null);

      assertThatNoException()
          .isThrownBy(
              () -> Admin.create(settings.buildClientProperties("n1")).close(Duration.ZERO));
    } finally {
      System.clearProperty(ALLOWED_URLS);
    }
  }
}
