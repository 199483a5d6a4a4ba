package io.snaproll.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;

/**
 * The server under test: snaproll or one of its references. All of them get the same events, pages
 * and checks from the same generator. Used by the main thread.
 */
interface Server extends AutoCloseable {
  /** The values of {@code --server}. */
  enum Kind {
    SNAPROLL,
    POSTGRES,
    PINOT,
    FLINK,
    NETTY;

    @Override
    public String toString() {
      return Main.formatLabel(this);
    }
  }

  EventSink getEventSink();

  TileServer getTileServer();

  /** Loads the history of {@code workload} and returns once tiles can be served. */
  void loadHistory(Workload workload, PrintWriter out) throws IOException, InterruptedException;

  /** Runs {@code load}, which lasts for {@code duration}, before any measurement. */
  default void warmUp(Workload workload, Duration duration, RunMonitor.Task load)
      throws InterruptedException {
    load.run();
  }

  /** The connection count for tiles unless {@code --connections} is given. */
  default int getDefaultConnectionCount(int eventRate) {
    return TileProtocol.HTTP.getDefaultConnectionCount();
  }

  /** The concurrent requests of {@code --ingest} unless {@code --writers} is given. */
  default int getDefaultWriterCount(int eventsPerRequest) {
    return Math.clamp(160_000 / eventsPerRequest, 2, 256);
  }

  /** The CPU time so far of each local server, by name, in a stable order. */
  Map<String, Long> readCpuNanos();

  /** The processes that {@code --profile} reports, by name, in a stable order. */
  default Map<String, ProcessHandle> listProcesses() {
    return Map.of();
  }

  /** Prints the size of the state that maintains the views. The events have stopped. */
  default void printStateSize(Workload workload, PrintWriter out) throws InterruptedException {}

  /** Stops the events and compares the server's whole state with the model. */
  void checkFinalState(Workload workload, PrintWriter out) throws IOException, InterruptedException;

  @Override
  default void close() throws IOException {}
}
