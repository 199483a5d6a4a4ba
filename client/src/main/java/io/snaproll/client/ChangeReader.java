package io.snaproll.client;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;

/** {@code GET /v1/rollups/VIEW/changes}, which it parses one row at a time. */
final class ChangeReader {
  /** A node scans both snapshots before it responds, and sends nothing while they are equal. */
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(5);

  private static final ObjectReader READER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private ChangeReader() {}

  static void readChanges(
      Nodes nodes, Query query, long fromSnapshotId, long toSnapshotId, Consumer<Row> consumer) {
    String path =
        query.formatChangesPath()
            + "from_snapshot="
            + fromSnapshotId
            + "&to_snapshot="
            + toSnapshotId;
    Nodes.Request request = new Nodes.Request("GET", path, new byte[0], null);
    try (InputStream body = nodes.openStream(request, "application/json", SCAN_TIMEOUT);
        JsonParser parser = READER.createParser(new TimedInputStream(body, SCAN_TIMEOUT))) {
      List<String> columns = readColumns(parser);
      while (parser.nextToken() == JsonToken.START_ARRAY) {
        consumer.accept(
            new Row(
                columns,
                Arrays.asList(READER.forType(Object[].class).<Object[]>readValue(parser))));
      }
    } catch (IOException | JacksonException e) {
      throw new SnaprollException("unavailable", "the changes are incomplete: " + e, e);
    }
  }

  /** Leaves {@code parser} at the start of the array of rows. */
  private static List<String> readColumns(JsonParser parser) throws IOException {
    List<String> columns = List.of();
    parser.nextToken();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      if (name.equals("rows")) {
        return columns;
      }
      if (name.equals("columns")) {
        columns = List.of(READER.forType(String[].class).<String[]>readValue(parser));
      }
      parser.skipChildren();
    }
    throw new IOException("the response has no field rows");
  }
}
