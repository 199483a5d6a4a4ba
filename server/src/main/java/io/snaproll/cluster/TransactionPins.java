package io.snaproll.cluster;

import io.snaproll.cluster.ProgressReports.Received;
import io.snaproll.cluster.ProgressReports.Report;
import io.snaproll.lake.Command;
import io.snaproll.lake.Hold;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets the leader pin an expiring snapshot whose SQL transaction could not request its own pin,
 * because its node was paused or cut off. Every node keeps the last reports, since it may lead by
 * then, and the log keeps those of silent processes, since every other node may restart. Runs on
 * the log executor.
 */
final class TransactionPins {
  /** Of the whole lake. These pins have no owner, so they count toward no caller's limit. */
  static final int MAX_PIN_COUNT = 1_000;

  private static final long SILENCE_TIMEOUT_MILLIS = 500;

  /** How far a read may be behind its node: at a stable snapshot, or at that of a peer's shards. */
  private static final int MAX_READ_LAG = 32;

  /** How many snapshots a process may apply between its last report and its pause. */
  private static final int MAX_UNREPORTED_COUNT = 64;

  /** {@code logEndId} was the newest snapshot when the report arrived. */
  private record LastReport(Received received, long logEndId) {}

  private final LongSupplier monotonicClock;
  private final Supplier<LakeState> states;
  private final Supplier<List<Received>> reports;
  private final OpenTransactions ownTransactions;
  private final Map<Long, LastReport> lastReportsByIncarnation = new HashMap<>();

  TransactionPins(
      LongSupplier monotonicClock,
      Supplier<LakeState> states,
      Supplier<List<Received>> reports,
      OpenTransactions ownTransactions) {
    this.monotonicClock = monotonicClock;
    this.states = states;
    this.reports = reports;
    this.ownTransactions = ownTransactions;
  }

  void recordReports() {
    LakeState state = states.get();
    for (Received received : reports.get()) {
      lastReportsByIncarnation.merge(
          received.report().incarnation(),
          new LastReport(received, state.getLatest().id()),
          (known, newest) -> known.received().equals(received) ? known : newest);
    }
    lastReportsByIncarnation
        .values()
        .removeIf(
            last ->
                !last.received().report().transactions().servesSql()
                    || (isSilent(last.received())
                        && !mayResume(
                            state.getMembership(), last.received().report().incarnation())));
  }

  /** Returns the commands that the next entry needs if it expires all before {@code endId}. */
  List<Command> listCommands(long endId) {
    recordReports();
    LakeState state = states.get();
    Map<Long, List<Long>> silentTransactions = new TreeMap<>(state.getSilentTransactions());
    silentTransactions
        .keySet()
        .removeIf(incarnation -> !mayResume(state.getMembership(), incarnation));
    List<Long> neededIds = new ArrayList<>(ownTransactions.summarize().snapshotIds());
    lastReportsByIncarnation.forEach(
        (incarnation, last) -> {
          if (isSilent(last.received())) {
            // An earlier leader may have had a later report.
            silentTransactions.merge(
                incarnation,
                listPossibleSnapshotIds(last),
                (logged, own) -> Stream.concat(logged.stream(), own.stream()).distinct().toList());
          } else {
            silentTransactions.remove(incarnation);
            neededIds.addAll(last.received().report().transactions().snapshotIds());
          }
        });
    long oldestId = state.getOldestRetainedSnapshotId();
    silentTransactions.values().removeIf(ids -> ids.stream().allMatch(id -> id < oldestId));
    silentTransactions.values().forEach(neededIds::addAll);
    List<Command> commands = new ArrayList<>();
    Command pinCommand = findPinCommand(state, neededIds, endId);
    if (pinCommand != null) {
      commands.add(pinCommand);
    }
    if (!silentTransactions.equals(state.getSilentTransactions())) {
      commands.add(new Command.SetSilentTransactions(silentTransactions));
    }
    return commands;
  }

  private static @Nullable Command findPinCommand(
      LakeState state, List<Long> neededIds, long endId) {
    long startId = state.getOldestRetainedSnapshotId();
    List<Long> snapshotIds =
        neededIds.stream().filter(id -> id >= startId && id < endId).distinct().toList();
    if (snapshotIds.isEmpty()) {
      return null;
    }
    long pinCount = state.getRetention().pins().stream().filter(pin -> pin.owner() == null).count();
    return pinCount >= MAX_PIN_COUNT
        ? null
        : new Command.PinBeforeExpiry(
            snapshotIds.stream().limit(MAX_PIN_COUNT - pinCount).toList(), Hold.SQL_PIN_TTL_MILLIS);
  }

  /**
   * A silent process may also have begun transactions after its last report, before or after it
   * caught up with the log.
   */
  private static List<Long> listPossibleSnapshotIds(LastReport last) {
    Report report = last.received().report();
    return Stream.concat(
            report.transactions().snapshotIds().stream(),
            LongStream.of(report.serve().snapshotId(), last.logEndId())
                .filter(id -> id >= 0)
                .flatMap(id -> LongStream.rangeClosed(id - MAX_READ_LAG, id + MAX_UNREPORTED_COUNT))
                .boxed())
        .distinct()
        .toList();
  }

  /** A node that was paused itself receives old reports, which complete no round trip. */
  private boolean isSilent(Received received) {
    return !received.isFromLivePeer()
        || monotonicClock.getAsLong() - received.receiveMillis() > SILENCE_TIMEOUT_MILLIS;
  }

  /** A process has ended once another one has joined with its node id. */
  private static boolean mayResume(Membership membership, long incarnation) {
    return Stream.of(membership.members(), membership.missingMembers(), membership.drainedMembers())
        .flatMap(List::stream)
        .anyMatch(member -> member.incarnation() == incarnation);
  }
}
