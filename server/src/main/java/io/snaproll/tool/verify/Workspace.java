package io.snaproll.tool.verify;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A DuckDB with a temporary directory, which is deleted on close or on Ctrl-C. */
public final class Workspace implements AutoCloseable {
  private final Path directory;
  private final PrintWriter log;
  private final Thread cleanup = new Thread(this::deleteDirectory, "workspace-cleanup");
  private final int memoryLimitMib;
  private @Nullable DuckDb database;

  public Workspace(Path temporaryRoot, int memoryLimitMib, PrintWriter log) throws IOException {
    this.memoryLimitMib = memoryLimitMib;
    this.log = log;
    DuckDb.startLoading();
    directory = Files.createTempDirectory(temporaryRoot, "snaproll-verify-");
    Runtime.getRuntime().addShutdownHook(cleanup);
  }

  public Path getDirectory() {
    return directory;
  }

  int getMemoryLimitMib() {
    return memoryLimitMib;
  }

  /** Waits for the native library, so it is called once, after other work has been started. */
  public DuckDb openDatabase() throws IOException {
    DuckDb opened = new DuckDb();
    database = opened;
    opened.limitMemory(memoryLimitMib, directory.resolve("spill"));
    return opened;
  }

  @Override
  public void close() throws IOException {
    try (var _ = database) {
      Runtime.getRuntime().removeShutdownHook(cleanup);
    } finally {
      deleteDirectory();
    }
  }

  private void deleteDirectory() {
    try {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      log.printf("warning: %s was not deleted: %s%n", directory, e);
    }
  }
}
