package io.snaproll.ingest.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.snaproll.lake.Command;
import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.lake.SourceState;
import io.snaproll.lake.SourceStep;
import io.snaproll.lake.Sources;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SourceDeclaration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Runs the sources whose connection this node has. It acquires one that has no owner, or whose
 * owner has failed. That choice affects only progress, because the log fences every earlier owner.
 * A failed attempt releases the source, so a node that reaches the database takes over from one
 * that does not.
 */
public final class SourceService implements AutoCloseable {
  private static final long TICK_MILLIS = 100;
  private static final long REPORT_INTERVAL_MILLIS = 1_000;
  private static final long TAKEOVER_DELAY_MILLIS = 2_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long MAX_RETRY_DELAY_MILLIS = 4_000;

  /** Creates the connector for a kind of database. */
  public interface ConnectorFactory
      extends BiFunction<SourceDeclaration.Database, SourceSettings, SourceConnector> {}

  /** The last runner of a source on this node. */
  private static final class Attempt {
    final SourceRunner runner;
    final long commitCount;
    final long retryDelayMillis;
    long activeMillis;
    long reportMillis;

    Attempt(SourceRunner runner, long commitCount, long retryDelayMillis, long startMillis) {
      this.runner = runner;
      this.commitCount = commitCount;
      this.retryDelayMillis = retryDelayMillis;
      activeMillis = startMillis;
    }
  }

  private final Environment environment;
  private final SourceLake lake;
  private final String lakeId;
  private final Map<String, ConnectionSettings> connections;
  private final ConnectorFactory connectorFactory;
  private final Function<Schema, SourceLimits> limitsBySchema;
  private final Map<String, Attempt> attemptsBySourceId = new HashMap<>();
  private boolean isClosed;

  public SourceService(
      Environment environment,
      SourceLake lake,
      String lakeId,
      Map<String, ConnectionSettings> connections,
      ConnectorFactory connectorFactory,
      Function<Schema, SourceLimits> limitsBySchema) {
    this.environment = environment;
    this.lake = lake;
    this.lakeId = lakeId;
    this.connections = connections;
    this.connectorFactory = connectorFactory;
    this.limitsBySchema = limitsBySchema;
  }

  /** Returns the declaration of a source, which may have been dropped. */
  public static SourceDeclaration findDeclaration(List<Schema> schemas, SourceState state) {
    return schemas.reversed().stream()
        .flatMap(schema -> schema.sources().stream())
        .filter(source -> source.formatId().equals(state.sourceId()))
        .findFirst()
        .orElseThrow();
  }

  public void start() {
    if (!connections.isEmpty()) {
      environment.repeat(
          TICK_MILLIS, environment.createExecutor("sources", 1), this::updateRunners);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    attemptsBySourceId.values().forEach(attempt -> attempt.runner.cancel());
  }

  private synchronized void updateRunners() {
    Sources sources = lake.getState().getSources();
    Map<String, Attempt> obsolete =
        Maps.filterKeys(attemptsBySourceId, sourceId -> sources.findSource(sourceId) == null);
    obsolete.values().forEach(attempt -> attempt.runner.cancel());
    obsolete.clear();
    for (SourceState state : sources.states()) {
      Attempt last = attemptsBySourceId.get(state.sourceId());
      long nowMillis = environment.monotonicMillis();
      if (last != null && !last.runner.hasEnded()) {
        superviseRunner(state, last, nowMillis);
      } else if (isAvailable(state)
          && (last == null
              || !last.runner.hasFailed()
              || nowMillis - last.activeMillis >= last.retryDelayMillis)) {
        long retryDelayMillis =
            last == null || last.commitCount < state.progress().commitCount()
                ? MIN_RETRY_DELAY_MILLIS
                : Math.min(2 * last.retryDelayMillis, MAX_RETRY_DELAY_MILLIS);
        startRunner(state, retryDelayMillis);
      }
    }
  }

  private void superviseRunner(SourceState state, Attempt attempt, long nowMillis) {
    SourceRunner runner = attempt.runner;
    attempt.activeMillis = nowMillis;
    if (state.claim().epoch() > runner.getEpoch()) {
      runner.cancel();
    } else if (runner.getReadRowCount() > state.health().readRowCount()
        && nowMillis - attempt.reportMillis >= REPORT_INTERVAL_MILLIS
        && (state.phase() == SourceState.Phase.COPYING
            || getSilenceMillis(state) >= REPORT_INTERVAL_MILLIS)) {
      attempt.reportMillis = nowMillis;
      SourceStep report =
          new SourceStep.ReportProgress(runner.getEpoch(), runner.getReadRowCount());
      var _ = lake.propose(new Command.UpdateSource(state.sourceId(), report));
    }
  }

  /** An owner that this node cannot reach keeps the source while its steps reach the log. */
  private boolean isAvailable(SourceState state) {
    Member owner = state.claim().owner();
    Membership membership = lake.getState().getMembership();
    return !isClosed
        && state.phase() != SourceState.Phase.STOPPED
        && (owner == null
            || owner.equals(lake.getSelf())
            || !membership.members().contains(owner)
            || membership.isDrained(owner)
            || (!lake.isLive(owner) && getSilenceMillis(state) >= TAKEOVER_DELAY_MILLIS))
        && lake.canOwnSources();
  }

  private long getSilenceMillis(SourceState state) {
    return lake.getLogTimeMillis() - state.health().updateLogTimeMillis();
  }

  /** The schema is read after the state, so a column that it lacks has ended the epoch. */
  private void startRunner(SourceState state, long retryDelayMillis) {
    List<Schema> schemas = lake.getSchemas().schemas();
    SourceDeclaration source = findDeclaration(schemas, state);
    ConnectionSettings connection = connections.get(source.connectionName());
    if (connection == null) {
      return;
    }
    SourceSettings settings =
        new SourceSettings(
            source.name(),
            connection,
            source.tables().stream()
                .map(
                    table ->
                        new TableMapping(
                            table.schemaName(),
                            table.tableName(),
                            schemas.getLast().tables().get(table.tableId())))
                .toList(),
            formatResourcePrefix(lakeId, state),
            source.droppedPartitionPolicy());
    SourceRunner runner =
        new SourceRunner(
            environment,
            lake,
            settings,
            limitsBySchema.apply(schemas.getLast()),
            opened -> connectorFactory.apply(source.database(), opened),
            state);
    attemptsBySourceId.put(
        state.sourceId(),
        new Attempt(
            runner,
            state.progress().commitCount(),
            retryDelayMillis,
            environment.monotonicMillis()));
    runner.start();
  }

  /** A restored lake has a new id, so it never reads or drops a slot of the original. */
  static String formatResourcePrefix(String lakeId, SourceState state) {
    return "snaproll_"
        + Hashing.sha256()
            .hashString(lakeId + "/" + state.sourceId(), UTF_8)
            .toString()
            .substring(0, 16);
  }
}
