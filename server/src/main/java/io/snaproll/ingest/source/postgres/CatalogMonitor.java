package io.snaproll.ingest.source.postgres;

import com.google.common.util.concurrent.Uninterruptibles;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.postgres.RelationDecoder.UsedLabel;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no DDL has changed rows behind the back of the transactions that a stream has read.
 *
 * <p>A commit is in the log before other sessions see it, so a catalog can be older than the
 * stream. One is used only if it sees every transaction read, and no running transaction is
 * replacing a row that the decoding depends on. Any other DDL that it does not see still holds its
 * table's lock, so no transaction read depends on it, and it can be ordered after them all.
 */
final class CatalogMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

  private final Session session;
  private final CatalogReader reader;
  private final DroppedPartitionPolicy policy;
  private final Set<Integer> invisibleIds = new HashSet<>();
  private final Set<Integer> finishedWriterIds = new HashSet<>();

  /** The labels that the log had since the last check, each with the first transaction's id. */
  private final Map<UsedLabel, Integer> usedLabels = new HashMap<>();

  private int lastTransactionId;
  private Catalog catalog;
  private Position position;

  CatalogMonitor(
      Session session,
      CatalogReader reader,
      DroppedPartitionPolicy policy,
      Position startPosition,
      Catalog catalog) {
    this.session = session;
    this.reader = reader;
    this.policy = policy;
    this.catalog = catalog;
    position = startPosition.advance(startPosition.commit(), catalog, policy);
  }

  void addTransaction(int transactionId) {
    lastTransactionId = transactionId;
    if (!catalog.visibility().isVisible(transactionId)) {
      invisibleIds.add(transactionId);
    }
  }

  /** Records a value of the last added transaction. */
  void addLabel(UsedLabel label) {
    usedLabels.putIfAbsent(label, lastTransactionId);
  }

  /** Returns the table to which a relation of the log belongs or belonged. */
  Catalog.Table findTable(int leafOid) throws IOException, SQLException {
    int tableIndex = position.findTableIndex(leafOid);
    if (tableIndex < 0) {
      checkPosition(position.commit());
      // It was added and removed between two checks, so its table is unknown.
      throw TableDigest.createDropError("a mapped table", leafOid, policy);
    }
    return catalog.tables().get(tableIndex);
  }

  /** Returns the position after {@code commit}, which is the last transaction read. */
  Position checkPosition(Position.Commit commit) throws IOException, SQLException {
    Catalog current = readSettledCatalog();
    Position newPosition = position.advance(commit, current, policy);
    List<Catalog.Leaf> newLeaves = position.listNewLeaves(current);
    if (!newLeaves.isEmpty()) {
      throw PartitionCopy.createRestart(newLeaves.getFirst());
    }
    checkLabels(current);
    catalog = current;
    position = newPosition;
    return position;
  }

  /** The digest misses a label that was both added and renamed since the last check. */
  private void checkLabels(Catalog current) {
    for (Catalog.Table table : current.tables()) {
      for (Catalog.Label label : table.labels()) {
        Integer userId = usedLabels.remove(new UsedLabel(label.typeOid(), label.text()));
        if (userId != null && current.visibility().isNewer(label.version(), userId)) {
          throw new CopyRequiredException(
              "the enum label '%s' is newer than a transaction that used its name"
                  .formatted(label.text()));
        }
      }
    }
    if (!usedLabels.isEmpty()) {
      throw new SourceStoppedException(
          "the enum label '%s' was renamed, which the log does not show"
              .formatted(usedLabels.keySet().iterator().next().text()));
    }
  }

  private Catalog readSettledCatalog() throws IOException, SQLException {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(Sessions.TIMEOUT_SECONDS).toNanos();
    for (int attempt = 0; ; attempt++) {
      Catalog current = reader.readCurrent(session);
      invisibleIds.removeIf(current.visibility()::isVisible);
      finishedWriterIds.retainAll(current.writerIds());
      Set<Integer> awaitedIds = new HashSet<>(current.writerIds());
      awaitedIds.removeAll(finishedWriterIds);
      // A writer that has finished by now may have committed, so the catalog is read again.
      for (int writerId : awaitedIds) {
        String id = Long.toString(current.visibility().widenId(writerId));
        if (!session.queryRow("SELECT pg_xact_status(?::xid8)", id).getText(0).startsWith("in")) {
          finishedWriterIds.add(writerId);
        }
      }
      awaitedIds.addAll(invisibleIds);
      if (awaitedIds.isEmpty()) {
        return current;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "waiting for transaction %s, which changes the catalog or waits for a standby"
                .formatted(Integer.toUnsignedString(awaitedIds.iterator().next())));
      }
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL.multipliedBy(Math.min(attempt, 50)));
    }
  }
}
