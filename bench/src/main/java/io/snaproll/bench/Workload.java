package io.snaproll.bench;

import java.io.PrintWriter;
import java.util.List;

/** The event stream of one run, wired to its model and checker. Used by the main thread. */
final class Workload implements AutoCloseable {
  final Marketplace marketplace;
  final RunMonitor monitor;
  final AnswerChecker checker;
  final EventStream events;
  final Dataset dataset;
  final List<TileType> tileTypes;

  /** May be read only after {@link AnswerChecker#catchUp}, while no events are sent. */
  final AnswerModel model;

  Workload(EventSink sink, Dataset dataset, RunMonitor monitor) {
    this.dataset = dataset;
    this.monitor = monitor;
    marketplace = dataset.marketplace();
    tileTypes = dataset.tiles().listTypes();
    model = dataset.model();
    checker = new AnswerChecker(model, monitor);
    events = new EventStream(sink, dataset.encoder(), dataset.generator(), checker, monitor);
  }

  /** Loads the history with {@code requestCount} requests in flight, and returns a report. */
  String loadHistory(int requestCount, PrintWriter progressOut) throws InterruptedException {
    return events.loadHistory(
        dataset.dimensionRowCount() + dataset.historyEventCount(), requestCount, progressOut);
  }

  /** Formats {@code byteCount} of state for each event so far, apart from the dimensions' rows. */
  String formatBytesPerEvent(long byteCount) {
    long eventCount = events.getAcknowledgedEventCount() - dataset.dimensionRowCount();
    return "%,d MB (%.0f bytes per event)"
        .formatted(byteCount / 1_000_000, (double) byteCount / eventCount);
  }

  /** Stops the events, compares every group of every view with the model, and returns a report. */
  String checkFinalState(FinalStateCheck.Exporter exporter) throws InterruptedException {
    events.stop();
    return FinalStateCheck.compareViews(
        exporter, model, marketplace.getSellerCount(), checker.catchUp());
  }

  @Override
  public void close() {
    events.close();
    checker.close();
  }
}
