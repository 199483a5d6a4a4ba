package io.snaproll.bench;

import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that define the schedule of live events. */
final class EventRateOptions {
  /** With their refund rows, these events stay just below the API's 1,000,000 rows. */
  static final int MAX_EVENTS_PER_REQUEST = 950_000;

  @Option(names = "--event-rate", description = "Events per second, or 0.")
  int eventRate = 87_000;

  @Option(
      names = "--request-rate",
      description = "Event requests per second.",
      converter = Main.PositiveInt.class)
  int requestRate = 50;

  void validateRates(CommandSpec spec) {
    Main.requireOption(
        spec,
        eventRate == 0
            || (eventRate >= requestRate && eventRate / requestRate <= MAX_EVENTS_PER_REQUEST),
        "--event-rate=%d and --request-rate=%d must give 1 to %d events per request"
            .formatted(eventRate, requestRate, MAX_EVENTS_PER_REQUEST));
  }
}
