package io.snaproll.export;

import static java.util.Objects.requireNonNull;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Caller;
import io.snaproll.change.DimensionValue;
import io.snaproll.common.RequestException;
import io.snaproll.lake.iceberg.DayFile.Day;
import io.snaproll.lake.iceberg.Days;
import io.snaproll.query.coordinate.Answer;
import io.snaproll.query.coordinate.ServeService;
import io.snaproll.query.execute.ResultRows;
import io.snaproll.query.plan.Query;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.Interrupts;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.runtime.MemoryPool;
import io.snaproll.runtime.RequestContext;
import io.snaproll.schema.Column;
import io.snaproll.schema.RowKey;
import io.snaproll.schema.ValueText;
import io.snaproll.schema.View;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads current rows as any caller's export does, on whichever nodes have the shards. Its methods
 * block, and throw a refusal as a {@link RequestException}. One thread uses it.
 */
final class RowReader {
  static final Caller CALLER = new Caller(AccessRole.ADMIN, "iceberg", null);

  /** The days of a table at one snapshot, in ascending order, with the rows without a time last. */
  record TableState(long snapshotId, View rows, Days days) {}

  /** A closed interval of the time column. */
  record TimeRange(long first, long last) {}

  interface RowConsumer {
    void accept(ResultRows rows, int row) throws IOException;
  }

  private final Environment environment;
  private final MemoryAccount memory;
  private final ServeService serve;
  private final Executor executor;

  RowReader(Environment environment, MemoryAccount memory, ServeService serve) {
    this.environment = environment;
    this.memory = memory;
    this.serve = serve;
    executor = environment.createExecutor("iceberg-read", 1);
  }

  /** {@code readOption} is the query parameter that selects the snapshot. */
  TableState readState(String tableName, String readOption) throws IOException {
    Query query = parseExport(View.formatDayDigestsName(tableName) + "?" + readOption);
    try (RequestContext context = createContext()) {
      Answer answer = read(query, context);
      View rows = parseExport(tableName + "?snapshot=" + answer.snapshotId()).view();
      List<Day> days = new ArrayList<>();
      visitRows(answer, (result, row) -> days.add(convertDay(rows, query.view(), result, row)));
      return new TableState(answer.snapshotId(), rows, Days.copyOf(days));
    }
  }

  /** The digest has the low 32 bits of each sum. */
  private static Day convertDay(View rows, View digests, ResultRows result, int row) {
    DimensionValue day = result.getDimension(row, 0);
    long[] sums =
        digests.measures().stream()
            .mapToLong(measure -> requireNonNull(result.getDecimal(row, measure)).longValue())
            .toArray();
    return new Day(
        rows.id(),
        day.isNull() ? null : Math.toIntExact(day.number()),
        sums[0],
        (sums[1] << Integer.SIZE) | Integer.toUnsignedLong((int) sums[2]));
  }

  /** Passes the rows of {@code range}, or those without a time, by their sort columns and time. */
  void readRows(TableState state, @Nullable TimeRange range, RowConsumer consumer)
      throws IOException {
    View rows = state.rows;
    RowKey key = requireNonNull(rows.findRowKey());
    Column time = rows.dimensions().get(key.timeIndex());
    String filter =
        range == null
            ? time.name() + ".is_null=true"
            : "%1$s.gte=%2$s&%1$s.lte=%3$s"
                .formatted(
                    time.name(),
                    ValueText.format(time.type(), range.first),
                    ValueText.format(time.type(), range.last));
    String order =
        Stream.concat(key.sortIndexes().stream(), Stream.of(key.timeIndex()))
            .map(index -> rows.dimensions().get(index).name())
            .collect(Collectors.joining(","));
    Query query =
        parseExport(
            "%s?%s&order_by=%s&snapshot=%d"
                .formatted(rows.name(), filter, order, state.snapshotId));
    if (query.view().id() != rows.id()) {
      throw RequestException.unavailable("the current rows of " + rows + " were replaced");
    }
    try (RequestContext context = createContext()) {
      visitRows(read(query, context), consumer);
    }
  }

  private Query parseExport(String text) {
    Query query = serve.parse(CALLER, text);
    return query.toExport(query.options());
  }

  private RequestContext createContext() {
    return new RequestContext(
        environment, memory, MemoryPool.QUERIES, CALLER.getPrincipal().toString());
  }

  private Answer read(Query query, RequestContext context) throws IOException {
    return await(
        CompletableFuture.completedFuture(List.of(query))
            .thenComposeAsync(
                queries -> serve.read(queries, query.options(), executor, context), executor));
  }

  static <T> T await(CompletableFuture<T> future) throws IOException {
    try {
      return future.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the export of current rows was interrupted");
    } catch (ExecutionException e) {
      throw RequestException.from(requireNonNull(e.getCause()));
    }
  }

  private static void visitRows(Answer answer, RowConsumer consumer) throws IOException {
    Supplier<@Nullable ResultRows> batches = answer.results().getFirst().openBatches();
    for (ResultRows batch = batches.get(); batch != null; batch = batches.get()) {
      Interrupts.checkNotInterrupted();
      for (int row = 0; row < batch.rowCount(); row++) {
        consumer.accept(batch, row);
      }
    }
  }
}
