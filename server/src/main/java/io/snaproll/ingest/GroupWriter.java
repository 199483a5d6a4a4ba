package io.snaproll.ingest;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Proposer;
import io.snaproll.cluster.SmallFileExchange;
import io.snaproll.common.ErrorCode;
import io.snaproll.common.RequestException;
import io.snaproll.lake.Command;
import io.snaproll.lake.Command.KeyedRequest;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Outcome;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.lake.datafile.SmallFiles.RequestBatch;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.FailureLog;
import io.snaproll.schema.RowBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Commits a group of requests: writes one file for each table in parallel, then proposes them
 * together. It never deletes a file, since a proposal that timed out may still commit; cleanup
 * removes those that no longer can. Any thread may call.
 */
final class GroupWriter {
  private static final int THREAD_COUNT = 16;
  private static final long COMPARED_COMMIT_TIMEOUT_MILLIS = 10_000;
  private static final long FIRST_RESERVATION_MILLIS = 500;
  private static final long MAX_RESERVATION_MILLIS = 2_000;

  /**
   * The attempts of a request with {@link ComparedRows}. After each one whose condition has failed,
   * the comparison is updated, and the file is written again if other rows are selected.
   */
  private final class ComparedCommit {
    private final IngestRequest request;
    private final ComparedRows compared;
    private final Consumer<Outcome> callback;
    private final long ownerId = environment.nextRandomLong();
    private final long baseSnapshotId = log.getState().getLatest().id();
    private final long deadlineMillis =
        environment.monotonicMillis() + COMPARED_COMMIT_TIMEOUT_MILLIS;
    private long reservationMillis = FIRST_RESERVATION_MILLIS;

    ComparedCommit(IngestRequest request, ComparedRows compared, Consumer<Outcome> callback) {
      this.request = request;
      this.compared = compared;
      this.callback = callback;
    }

    void writeRows() {
      List<IngestRequest> requests = List.of(request.withBatches(List.of(compared.getRows())));
      writeFiles(requests, baseSnapshotId, callback, this::proposeCommand);
    }

    private void proposeCommand(Command command) {
      proposer.proposeConditionally(
          baseSnapshotId,
          command,
          new Proposer.Precondition(compared.getCondition(), ownerId, reservationMillis),
          outcome -> {
            if (outcome.equals(Proposer.CONDITION_FAILED)
                && environment.monotonicMillis() < deadlineMillis) {
              executor.execute(() -> compareAgain(command));
            } else {
              callback.accept(outcome);
            }
          });
    }

    @SuppressWarnings("ReferenceEquality")
    private void compareAgain(Command command) {
      RowBatch writtenRows = compared.getRows();
      reservationMillis = Math.min(2 * reservationMillis, MAX_RESERVATION_MILLIS);
      var _ =
          compared
              .updateComparison()
              .whenComplete(
                  (_, failure) -> {
                    if (failure != null) {
                      RequestException refusal = RequestException.from(failure);
                      callback.accept(new Outcome.Refused(refusal.code(), refusal.detail()));
                    } else if (compared.getRows() == writtenRows) {
                      proposeCommand(command);
                    } else {
                      writeRows();
                    }
                  });
    }
  }

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Proposer proposer;
  private final SmallFileExchange smallFiles;
  private final Executor executor;
  private final FailureLog failureLog;

  GroupWriter(
      Environment environment,
      Lake lake,
      LogFollower log,
      Proposer proposer,
      SmallFileExchange smallFiles) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.proposer = proposer;
    this.smallFiles = smallFiles;
    failureLog = new FailureLog(environment);
    executor = environment.createExecutor("ingest-write", THREAD_COUNT);
  }

  /**
   * Returns at once. A request that moves cursors must be the only one. {@code callback} runs
   * exactly once, on any thread, and must not block. {@code intervalMillis} is 0 unless the group
   * starts at the end of a {@link CommitInterval}.
   */
  void commit(List<IngestRequest> requests, long intervalMillis, Consumer<Outcome> callback) {
    ComparedRows compared = requests.getFirst().compared();
    if (compared != null) {
      new ComparedCommit(requests.getFirst(), compared, callback).writeRows();
      return;
    }
    long baseSnapshotId = log.getState().getLatest().id();
    writeFiles(
        requests,
        baseSnapshotId,
        callback,
        command -> proposer.propose(baseSnapshotId, command, intervalMillis, callback));
  }

  /** Calls one of the two consumers, once. */
  private void writeFiles(
      List<IngestRequest> requests,
      long baseSnapshotId,
      Consumer<Outcome> refusalConsumer,
      Consumer<Command> commandConsumer) {
    List<List<RequestBatch>> batchesByTable = groupByTable(requests);
    EventFile[] files = new EventFile[batchesByTable.size()];
    Runnable proposal =
        () -> {
          if (Arrays.asList(files).contains(null)) {
            refusalConsumer.accept(
                new Outcome.Refused(ErrorCode.UNAVAILABLE, "cannot write to the lake; retry"));
          } else {
            Command command =
                new Command.CommitEvents(
                    List.of(files),
                    requests.size(),
                    listKeys(requests),
                    requests.getFirst().cursorUpdates(),
                    findOldestSchemaVersion(batchesByTable),
                    requests.getFirst().source());
            commandConsumer.accept(command);
          }
        };
    if (files.length == 0) {
      proposal.run();
    }
    AtomicInteger remainingCount = new AtomicInteger(files.length);
    for (int i = 0; i < files.length; i++) {
      int fileIndex = i;
      executor.execute(
          () -> {
            long randomId = environment.nextRandomLong();
            try {
              files[fileIndex] =
                  SmallFiles.write(lake, batchesByTable.get(fileIndex), baseSnapshotId, randomId);
              smallFiles.pushFile(files[fileIndex].key());
            } catch (IOException e) {
              failureLog.report("write an event file", e);
            }
            if (remainingCount.decrementAndGet() == 0) {
              proposal.run();
            }
          });
    }
  }

  private int findOldestSchemaVersion(List<List<RequestBatch>> batchesByTable) {
    return batchesByTable.stream()
        .flatMap(List::stream)
        .mapToInt(batch -> batch.rows().table().schemaVersion())
        .min()
        .orElse(lake.schema().version());
  }

  private static List<List<RequestBatch>> groupByTable(List<IngestRequest> requests) {
    Map<Integer, List<RequestBatch>> batchesByTableId = new TreeMap<>();
    for (int i = 0; i < requests.size(); i++) {
      for (RowBatch batch : requests.get(i).batches()) {
        if (batch.rowCount() > 0) {
          batchesByTableId
              .computeIfAbsent(batch.table().id(), _ -> new ArrayList<>())
              .add(new RequestBatch(i, batch));
        }
      }
    }
    return List.copyOf(batchesByTableId.values());
  }

  private static List<KeyedRequest> listKeys(List<IngestRequest> requests) {
    List<KeyedRequest> keyedRequests = new ArrayList<>();
    for (int i = 0; i < requests.size(); i++) {
      String key = requests.get(i).idempotencyKey();
      if (key != null) {
        keyedRequests.add(KeyedRequest.create(i, key, requests.get(i).bodyDigest()));
      }
    }
    return keyedRequests;
  }
}
