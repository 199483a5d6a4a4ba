package io.snaproll.sql;

import io.snaproll.access.Caller;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.execute.Execution;
import io.snaproll.sql.value.RowSet;
import io.snaproll.sql.value.SessionZone;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the expressions of one execution read. One thread at a time uses it. */
final class Frame {
  private static final RowSet NO_ROWS = RowSet.of(List.of());

  final Caller caller;
  final List<@Nullable Object> parameters;
  final long timeMicros;
  final Settings settings;
  final SessionZone zone;

  /** The zone of a timestamptz literal without an offset. */
  final SessionZone literalZone;

  long snapshotId;
  RowSet rows = NO_ROWS;
  int row;

  Frame(
      Caller caller,
      List<@Nullable Object> parameters,
      long timeMillis,
      Settings settings,
      SessionZone literalZone) {
    this.literalZone = literalZone;
    this.settings = settings;
    zone = settings.zone();
    this.caller = caller;
    this.parameters = parameters;
    timeMicros = TimeUnit.MILLISECONDS.toMicros(timeMillis);
  }

  Execution createExecution(WorkLimits limits) {
    return new Execution(new Execution.Arguments(parameters, zone, timeMicros, snapshotId), limits);
  }
}
