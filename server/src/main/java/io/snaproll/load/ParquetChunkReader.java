package io.snaproll.load;

import static io.snaproll.verify.DuckDb.convertError;
import static io.snaproll.verify.Sql.quoteName;
import static io.snaproll.verify.Sql.quotePath;
import static io.snaproll.verify.Sql.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import com.google.common.base.CharMatcher;
import com.google.common.io.Closer;
import io.snaproll.schema.ValueText;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns a Parquet file into CSV chunks. DuckDB decodes it and streams each row as a line of text,
 * in the file's order, so the node converts and checks the values as it does any others.
 */
final class ParquetChunkReader implements ChunkReader {
  private static final Pattern NESTED_TYPE = Pattern.compile("(STRUCT|MAP|UNION|VARIANT).*|.*]");
  private static final Pattern LINE_BREAK = Pattern.compile("\r\n|\r|\n");
  private static final CharMatcher LINE_BREAK_CHARACTER = CharMatcher.anyOf("\r\n");

  private final Path file;
  private final Closer closer;
  private final byte[] header;
  private final long totalRowCount;
  private final ResultSet lines;
  private long rowCount;
  private boolean atEnd;

  private ParquetChunkReader(Path file, Path parquet, @Nullable String timeZone, Closer closer)
      throws SQLException {
    this.file = file;
    this.closer = closer;
    Properties properties = new Properties();
    properties.put("autoinstall_known_extensions", "false");
    properties.put("autoload_known_extensions", "false");
    properties.put("enable_external_file_cache", "false");
    properties.put("jdbc_stream_results", "true");
    properties.put("threads", "2");
    Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
    closer.register(() -> closeConnection(connection));
    Statement statement = connection.createStatement();
    String path = quotePath(parquet.toAbsolutePath().toString());
    refuseNanosecondInstants(statement, path);
    String source = "FROM read_parquet(%s, hive_partitioning = false)".formatted(path);
    List<String> names = new ArrayList<>();
    List<String> fields = new ArrayList<>();
    try (ResultSet columns = statement.executeQuery("DESCRIBE " + source)) {
      while (columns.next()) {
        names.add(quoteName(columns.getString(1)));
        fields.add(formatField(columns.getString(1), columns.getString(2), timeZone));
      }
    }
    header = (String.join(",", names) + "\n").getBytes(UTF_8);
    try (ResultSet count = statement.executeQuery("SELECT count(*) " + source)) {
      count.next();
      totalRowCount = count.getLong(1);
    }
    lines =
        statement.executeQuery(
            "SELECT concat(%s) %s".formatted(String.join(", ',', ", fields), source));
  }

  /** Parquet needs random access, so {@code decompressed}, if given, is copied to a file. */
  static ChunkReader open(Path file, @Nullable InputStream decompressed, @Nullable String timeZone)
      throws IOException {
    Closer closer = Closer.create();
    try {
      Path parquet = decompressed == null ? file : Files.createTempFile("snaproll-", ".parquet");
      if (decompressed != null) {
        parquet.toFile().deleteOnExit();
        closer.register(() -> Files.delete(parquet));
        Files.copy(decompressed, parquet, REPLACE_EXISTING);
      }
      return new ParquetChunkReader(file, parquet, timeZone, closer);
    } catch (SQLException e) {
      closer.close();
      throw convertError(e);
    } catch (IOException | RuntimeException e) {
      closer.close();
      throw e;
    }
  }

  /** DuckDB would truncate them, which could make two keys or versions equal. */
  private static void refuseNanosecondInstants(Statement statement, String path)
      throws SQLException {
    String query =
        "SELECT name FROM parquet_schema("
            + path
            + ") WHERE logical_type LIKE 'TimestampType(isAdjustedToUTC=1%NanoSeconds%'";
    try (ResultSet columns = statement.executeQuery(query)) {
      if (columns.next()) {
        throw new IllegalArgumentException(
            "column %s has UTC timestamps in nanoseconds; save it in microseconds, in pandas or pyarrow with coerce_timestamps='us'"
                .formatted(ValueText.quote(columns.getString(1))));
      }
    }
  }

  /** Returns SQL for a CSV field. A time that cannot be converted exactly is left for the node. */
  private static String formatField(String name, String type, @Nullable String timeZone) {
    String column = quoteName(name);
    if (NESTED_TYPE.matcher(type).matches()) {
      throw new IllegalArgumentException(
          "column %s has the nested type %s".formatted(ValueText.quote(name), type));
    }
    if (type.startsWith("TIMESTAMP")) {
      String instant = column;
      if (!type.equals("TIMESTAMP WITH TIME ZONE")) {
        if (timeZone == null) {
          throw new IllegalArgumentException(
              "column %s is a timestamp without a time zone; name one with --parquet-time-zone"
                  .formatted(ValueText.quote(name)));
        }
        instant = "timezone(%s, %s::TIMESTAMP)".formatted(quoteText(timeZone), column);
      }
      return "CASE WHEN isfinite(%s) AND %s THEN make_timestamp(epoch_us(%s)) || 'Z' ELSE %1$s || 'Z' END"
          .formatted(
              column,
              type.equals("TIMESTAMP_NS") ? "epoch_ns(" + column + ") % 1000 = 0" : "true",
              instant);
    }
    return switch (type) {
      case "BLOB" -> quoteField("decode(" + column + ")");
      case "VARCHAR", "JSON" -> quoteField(column);
      default -> column;
    };
  }

  private static String quoteField(String text) {
    return "'\"' || replace(" + text + ", '\"', '\"\"') || '\"'";
  }

  @Override
  public @Nullable Chunk readChunk() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream(Chunk.MAX_BYTES / 2);
    body.writeBytes(header);
    IntArrayList lineNumbers = new IntArrayList();
    int lineNumber = 2;
    try {
      while (!atEnd && lineNumbers.size() < Chunk.MAX_ROW_COUNT && body.size() < Chunk.MAX_BYTES) {
        atEnd = !lines.next();
        if (!atEnd) {
          String line = lines.getString(1);
          body.writeBytes(line.getBytes(UTF_8));
          body.write('\n');
          lineNumbers.add(lineNumber++);
          if (LINE_BREAK_CHARACTER.matchesAnyOf(line)) {
            lineNumber += (int) LINE_BREAK.matcher(line).results().count();
          }
        }
      }
    } catch (SQLException e) {
      throw convertError(e);
    }
    if (atEnd && rowCount + lineNumbers.size() != totalRowCount) {
      throw new IOException(
          "only %d of %d rows could be decoded"
              .formatted(rowCount + lineNumbers.size(), totalRowCount));
    }
    if (lineNumbers.isEmpty()) {
      return null;
    }
    long firstRowNumber = rowCount + 1;
    rowCount += lineNumbers.size();
    int[] starts = lineNumbers.toIntArray();
    return new Chunk(
        body.toByteArray(),
        Chunk.CSV,
        line ->
            line == 1
                ? file.toString()
                : file + ": row " + (firstRowNumber + Arrays.binarySearch(starts, (int) line)),
        starts[starts.length - 1],
        (long) ((double) rowCount / totalRowCount * Files.size(file)));
  }

  private static void closeConnection(Connection connection) throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw convertError(e);
    }
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
