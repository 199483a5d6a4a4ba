package io.snaproll.tool.verify;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/** A private in-memory DuckDB in UTC that loads no extension. One thread uses it. */
public final class DuckDb implements AutoCloseable {
  private static final int MAX_ERROR_LENGTH = 600;
  private static final int MIB_PER_THREAD = 256;

  private final DuckDBConnection connection;
  private int threadCount = 1;

  DuckDb() throws IOException {
    this(openConnection());
  }

  private DuckDb(DuckDBConnection connection) throws IOException {
    this.connection = connection;
    // The default calendar follows the locale.
    execute(View.DUCKDB_SETTINGS_SQL + "; SET Calendar = 'gregorian'");
  }

  private static DuckDBConnection openConnection() throws IOException {
    Properties properties = new Properties();
    properties.put("autoinstall_known_extensions", "false");
    properties.put("autoload_known_extensions", "false");
    properties.put("preserve_insertion_order", "false");
    // The page cache has the files already, and a second copy would take memory from the queries.
    properties.put("enable_external_file_cache", "false");
    try {
      // DriverManager would look for the driver in the class loader of the first thread that calls
      // it.
      return new DuckDBDriver().connect("jdbc:duckdb:", properties).unwrap(DuckDBConnection.class);
    } catch (SQLException e) {
      throw convertError(e);
    }
  }

  /** Starts to extract and load the native library, which the first instance would wait for. */
  static void startLoading() {
    var _ =
        ForkJoinPool.commonPool()
            .submit(
                () -> {
                  new DuckDb().close();
                  return null;
                });
  }

  void limitMemory(int memoryLimitMib, Path spillDirectory) throws IOException {
    // Each thread needs buffers that cannot be spilled.
    threadCount =
        Math.clamp(memoryLimitMib / MIB_PER_THREAD, 1, Runtime.getRuntime().availableProcessors());
    execute(
        "SET memory_limit = '%dMiB'; SET threads = %d; SET temp_directory = %s"
            .formatted(memoryLimitMib, threadCount, Sql.quoteText(spillDirectory.toString())));
  }

  public void execute(String sql) throws IOException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      throw convertError(e);
    }
  }

  /** Defines the functions that the views of {@code schema} need. */
  void prepareForViews(Schema schema) throws IOException {
    for (String statement : ViewSql.listSetupStatements(schema)) {
      execute(statement);
    }
  }

  int getThreadCount() {
    return threadCount;
  }

  /**
   * Runs each script on one thread, in a session of its own. A single-threaded aggregate keeps one
   * row for each group, where a parallel one with many groups stores nearly every input row.
   */
  void executeConcurrently(List<String> scripts) throws IOException {
    execute("SET threads = 1");
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      List<Future<?>> results = new ArrayList<>();
      for (String script : scripts) {
        results.add(
            executor.submit(
                () -> {
                  try (DuckDb session = new DuckDb(connection.duplicate())) {
                    session.execute(script);
                  }
                  return null;
                }));
      }
      for (Future<?> result : results) {
        Uninterruptibles.getUninterruptibly(result);
      }
    } catch (ExecutionException e) {
      Throwables.throwIfInstanceOf(requireNonNull(e.getCause()), IOException.class);
      throw new IllegalStateException(e);
    } finally {
      executor.shutdownNow();
      executor.close();
    }
    execute("SET threads = " + threadCount);
  }

  /** Returns the first column of a query's rows. */
  List<String> queryStrings(String sql) throws IOException {
    return queryColumn(sql, 1);
  }

  /** Returns the text of the physical plan. */
  String explainQuery(String query) throws IOException {
    return queryColumn("EXPLAIN (FORMAT json) " + query, 2).getFirst();
  }

  private List<String> queryColumn(String sql, int columnNumber) throws IOException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(columnNumber));
      }
      return values;
    } catch (SQLException e) {
      throw convertError(e);
    }
  }

  long countRows(String query) throws IOException {
    return Long.parseLong(queryStrings("SELECT count(*) FROM (" + query + ")").getFirst());
  }

  /** Keeps the line that states the cause: the driver prefixes another, and DuckDB appends SQL. */
  public static IOException convertError(SQLException error) {
    String message =
        String.valueOf(error.getMessage()).replaceFirst("^.*pending query result\\s+Error: ", "");
    String cause = message.lines().findFirst().orElse("");
    return new IOException("DuckDB: " + Ascii.truncate(cause, MAX_ERROR_LENGTH, "..."), error);
  }

  @Override
  public void close() throws IOException {
    try {
      connection.close();
    } catch (SQLException e) {
      throw convertError(e);
    }
  }
}
