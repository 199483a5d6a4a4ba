package io.snaproll.bench;

import java.util.SplittableRandom;

/** The event stream of one run, wired to its model and checker. Used by the main thread. */
final class Workload implements AutoCloseable {
  final Marketplace marketplace;
  final RunMonitor monitor;
  final AnswerChecker checker;
  final EventGenerator generator;
  final EventStream events;

  /** May be read only after {@link AnswerChecker#catchUp}, while no events are sent. */
  final Model model;

  private final HistorySize history;

  Workload(
      EventSink sink,
      Marketplace marketplace,
      HistorySize history,
      SplittableRandom random,
      RunMonitor monitor) {
    this.marketplace = marketplace;
    this.history = history;
    this.monitor = monitor;
    Orders orders = new Orders(random.nextLong(), marketplace, history);
    model = new Model(orders);
    checker = new AnswerChecker(model, monitor);
    generator = new EventGenerator(random.split(), history);
    events = new EventStream(sink, orders, generator, checker, monitor);
  }

  /** Loads the history with {@code requestCount} requests in flight, and returns a report. */
  String loadHistory(int requestCount) throws InterruptedException {
    return events.loadHistory(history.countOrders(), requestCount);
  }

  /** Stops the events, compares every group of both views with the model, and returns a report. */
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
