package io.snaproll.tool.cli;

import io.snaproll.access.ClientCredentials;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.net.URI;
import picocli.CommandLine.Option;

/** The {@code --url} option. */
@SuppressWarnings("NullAway.Init")
final class UrlOption {
  @Option(
      names = "--url",
      paramLabel = "URL",
      required = true,
      description = "HTTP address of a node, such as http://127.0.0.1:8400.")
  private String url;

  NodeClient createClient() throws IOException {
    if (!url.matches("https?://[^/?#\\s]+(/[^?#\\s]*)?") || URI.create(url).getHost() == null) {
      throw new IllegalArgumentException(
          "--url '" + url + "' is not an address such as http://127.0.0.1:8400");
    }
    return new NodeClient(
        URI.create(url.replaceFirst("/+$", "")), ClientCredentials.read(System.getenv()));
  }
}
