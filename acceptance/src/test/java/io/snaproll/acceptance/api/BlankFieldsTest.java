package io.snaproll.acceptance.api;

import static io.snaproll.acceptance.Fixtures.ORDERS_PATH;
import static io.snaproll.acceptance.Fixtures.assertProblem;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.snaproll.acceptance.harness.Cluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** The memory of a CSV row does not grow with its number of blank fields. */
class BlankFieldsTest {
  @Test
  void refusesARowWith100MillionBlankFields() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(body)) {
      gzip.write("order_id,status\n".getBytes(UTF_8));
      byte[] fields = " ,".repeat(1_000_000).getBytes(UTF_8);
      for (int i = 0; i < 100; i++) {
        gzip.write(fields);
      }
      gzip.write('x');
    }
    try (Cluster cluster = Cluster.builder("blank-fields").addNodes(1).startCluster()) {
      assertProblem(
          cluster
              .getClient(0)
              .postBody(
                  ORDERS_PATH,
                  BodyPublishers.ofByteArray(body.toByteArray()),
                  Map.of("Content-Type", "text/csv", "Content-Encoding", "gzip")),
          400,
          "more fields than the header's 2");
    }
  }
}
