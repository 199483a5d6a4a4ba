package io.snaproll.tool.load;

import static io.snaproll.tool.verify.Sql.quoteName;
import static io.snaproll.tool.verify.Sql.quotePath;
import static io.snaproll.tool.verify.Sql.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import io.snaproll.schema.TableDescription;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.Properties;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Renders Parquet through DuckDB into the bodies that release 1 sent, from which {@link
 * LegacyLoads} computes that release's positions. They are never sent. One thread uses it.
 */
final class Release1ParquetReader implements ChunkReader {
  private final Closer closer;
  private final StringJoiner header = new StringJoiner(",", "", "\n");
  private final ResultSet lines;
  private boolean atEnd;

  private Release1ParquetReader(Path parquet, @Nullable ZoneId zone, Closer closer)
      throws SQLException {
    this.closer = closer;
    Properties properties = new Properties();
    properties.put("autoinstall_known_extensions", "false");
    properties.put("autoload_known_extensions", "false");
    properties.put("jdbc_stream_results", "true");
    properties.put("threads", "2");
    Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
    closer.register(() -> closeConnection(connection));
    Statement statement = connection.createStatement();
    String source =
        "FROM read_parquet(%s, hive_partitioning = false)"
            .formatted(quotePath(parquet.toAbsolutePath().toString()));
    StringJoiner fields = new StringJoiner(", ',', ");
    try (ResultSet columns = statement.executeQuery("DESCRIBE " + source)) {
      while (columns.next()) {
        String column = quoteName(columns.getString(1));
        header.add(column);
        fields.add(formatField(column, columns.getString(2), zone));
      }
    }
    lines = statement.executeQuery("SELECT concat(%s) %s".formatted(fields, source));
  }

  /** Release 1 split other formats as this release does. */
  static ChunkReader openReader(SourceFile file, TableDescription table, LoadOptions options)
      throws IOException {
    Closer closer = Closer.create();
    try (BufferedInputStream stored = new BufferedInputStream(file.openStream())) {
      Compression compression = Compression.detectCompression(stored);
      try (BufferedInputStream content = compression.openContent(stored)) {
        if (!Compression.peekText(content, 4).equals("PAR1") || file.entryName() != null) {
          return ChunkReader.open(file, table, options);
        }
        Path parquet =
            compression == Compression.NONE ? file.path() : ParquetRows.copyToFile(content, closer);
        return new Release1ParquetReader(parquet, options.parquetTimeZone(), closer);
      }
    } catch (SQLException e) {
      closer.close();
      throw new IOException(e);
    }
  }

  private static String formatField(String column, String type, @Nullable ZoneId zone) {
    if (type.startsWith("TIMESTAMP")) {
      String instant =
          type.equals("TIMESTAMP WITH TIME ZONE") || zone == null
              ? column
              : "timezone(%s, %s::TIMESTAMP)".formatted(quoteText(zone.getId()), column);
      return "make_timestamp(epoch_us(%s)) || 'Z'".formatted(instant);
    }
    String quoted = "'\"' || replace(%s, '\"', '\"\"') || '\"'";
    return switch (type) {
      case "BLOB" -> quoted.replace("%s", "decode(" + column + ")");
      case "VARCHAR", "JSON" -> quoted.replace("%s", column);
      default -> column;
    };
  }

  @Override
  public @Nullable Chunk readChunk() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.writeBytes(header.toString().getBytes(UTF_8));
    IntArrayList rowOffsets = new IntArrayList();
    try {
      while (!atEnd && rowOffsets.size() < Chunk.MAX_ROW_COUNT && body.size() < Chunk.MAX_BYTES) {
        atEnd = !lines.next();
        if (!atEnd) {
          rowOffsets.add(body.size());
          body.writeBytes((lines.getString(1) + "\n").getBytes(UTF_8));
        }
      }
    } catch (SQLException e) {
      throw new IOException(e);
    }
    LongList rowHashes = LongList.of(new long[rowOffsets.size()]);
    return rowOffsets.isEmpty()
        ? null
        : new Chunk(body.toByteArray(), Chunk.CSV, rowOffsets, rowHashes, _ -> "", 0, 0);
  }

  private static void closeConnection(Connection connection) throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
