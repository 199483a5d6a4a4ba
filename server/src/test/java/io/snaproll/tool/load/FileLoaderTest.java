package io.snaproll.tool.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.snaproll.access.ClientCredentials;
import io.snaproll.ingest.load.ConflictPolicy;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.tool.client.NodeClient;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FileLoaderTest {
  private static final String COUNTS = "{'written_count':1,'unchanged_count':0,'kept_count':0}";

  @TempDir Path directory;

  @Test
  void acceptsTheTableDescriptionOfRelease4() throws Exception {
    String description =
        "{'name':'t','version_column':'v','columns':[{'name':'v','type':'INTEGER','scale':0,"
            + "'nullable':false,'primary_key':true,'default_value':null}]}";

    assertThat(loadFile(description)).startsWith("loaded all rows");
  }

  @Test
  void refusesAReplyThatDescribesNoTable() {
    assertThatThrownBy(() -> loadFile("{}")).hasMessageContaining("is not a snaproll reply");
  }

  private String loadFile(String description) throws IOException, InterruptedException {
    List<SourceFile> files = new ArrayList<>();
    SourceFile.addFiles(Files.writeString(directory.resolve("a.csv"), "v,other\n1,2\n"), files);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            String reply = exchange.getRequestMethod().equals("GET") ? description : COUNTS;
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(reply.replace('\'', '"').getBytes(UTF_8));
          }
        });
    server.start();
    try {
      URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      NodeClient client = new NodeClient(url, new ClientCredentials(null, null));
      FileLoader loader = new FileLoader(client, "t", ConflictPolicy.FAIL, _ -> {});
      LoadOptions.Columns columns =
          new LoadOptions.Columns(
              List.of(), List.of(), true, Map.of(), Map.of(), Map.of(), null, null);
      loader.loadFiles(
          files, new LoadOptions(columns, LoadOptions.Layout.CSV, ValueFormat.UNSPECIFIED, null));
      return loader.describeResult();
    } finally {
      server.stop(0);
    }
  }
}
