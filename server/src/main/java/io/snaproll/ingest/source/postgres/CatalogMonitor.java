package io.snaproll.ingest.source.postgres;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks that no DDL has changed rows behind the back of the transactions that a stream has read.
 *
 * <p>A commit is in the log before other sessions see it, so a catalog can be older than the
 * stream. One is used only if it sees every transaction read, and no running transaction is
 * replacing a row that the decoding depends on. Any other DDL that it does not see still holds its
 * table's lock, so no transaction read depends on it, and it can be ordered after them all.
 *
 * <p>The log identifies columns and enum labels by name only. A name is <em>ambiguous</em> if
 * another column or label could have had it. That is harmless in a transaction after the table's
 * {@link TableDigest#alteredLsn}, which knew the present names. In an earlier one it causes a copy.
 */
final class CatalogMonitor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
  private static final Pattern ATTACHMENT_PATTERN = Pattern.compile("([0-9]{1,10}) ([0-9]{1,10})");

  private final Session session;
  private final CatalogReader reader;
  private final DroppedPartitionPolicy policy;
  private final Set<Integer> invisibleIds = new HashSet<>();
  private final Set<Integer> finishedWriterIds = new HashSet<>();

  /** The labels that the log had since the last check, each with the LSN of the first commit. */
  private final Map<UsedLabel, Long> usedLabels = new HashMap<>();

  /** Likewise the OIDs of the tables that had an ambiguous column name. */
  private final Map<Integer, Long> ambiguousTables = new HashMap<>();

  /** The OIDs of the leaves that were attached since the last check, by the OID of the table. */
  private final SetMultimap<Integer, Integer> attachedLeaves = HashMultimap.create();

  private long lastCommitLsn;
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

  void addTransaction(Position.Commit commit) {
    lastCommitLsn = commit.lsn();
    if (!catalog.visibility().isVisible(commit.transactionId())) {
      invisibleIds.add(commit.transactionId());
    }
  }

  /** Records that the last added transaction has an ambiguous column name of {@code table}. */
  void addAmbiguousTable(Catalog.Table table) {
    ambiguousTables.putIfAbsent(table.oid(), lastCommitLsn);
  }

  /** Records a value of the last added transaction. */
  void addLabel(UsedLabel label) {
    usedLabels.putIfAbsent(label, lastCommitLsn);
  }

  /** Records a message of the {@link AttachTrigger}, which may concern an unmapped table. */
  void addAttachment(String content) {
    Matcher matcher = ATTACHMENT_PATTERN.matcher(content);
    if (matcher.matches()) {
      attachedLeaves.put(
          (int) Long.parseLong(matcher.group(1)), (int) Long.parseLong(matcher.group(2)));
    } else if (catalog.tables().stream().anyMatch(Catalog.Table::isPartitioned)) {
      throw new CopyRequiredException(
          "the event trigger snaproll_attach failed to log a statement");
    }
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
    checkAttachments(current);
    List<Catalog.Leaf> newLeaves = position.listNewLeaves(current);
    if (!newLeaves.isEmpty()) {
      throw PartitionCopy.createRestart(newLeaves.getFirst());
    }
    checkNames(current, newPosition);
    catalog = current;
    position = newPosition;
    return position;
  }

  /** The digest covers a leaf that is still attached. The rows of any other cannot be copied. */
  private void checkAttachments(Catalog current) {
    for (Catalog.Table table : current.tables()) {
      for (int leafOid : attachedLeaves.get(table.oid())) {
        if (!table.leaves().containsKey(leafOid)) {
          String message =
              "the partition with OID %s was attached to %s, and removed before its rows were copied"
                  .formatted(Integer.toUnsignedString(leafOid), table.mapping());
          throw policy == DroppedPartitionPolicy.RESYNC
              ? new CopyRequiredException(message)
              : new SourceStoppedException(message);
        }
      }
    }
    attachedLeaves.clear();
  }

  /** The digest misses names that were changed and changed back, or given to new labels. */
  private void checkNames(Catalog current, Position newPosition) {
    for (int i = 0; i < current.tables().size(); i++) {
      Catalog.Table table = current.tables().get(i);
      long ambiguousLsn = ambiguousTables.getOrDefault(table.oid(), Long.MAX_VALUE);
      List<Catalog.Label> newLabels =
          table
              .labels()
              .subList(position.tables().get(i).settledLabelCount(), table.labels().size());
      Multiset<Integer> typeOids =
          HashMultiset.create(Lists.transform(newLabels, Catalog.Label::typeOid));
      for (Catalog.Label label : table.labels()) {
        Long usedLsn = usedLabels.remove(new UsedLabel(label.typeOid(), label.text()));
        if (usedLsn != null && typeOids.count(label.typeOid()) > 1 && newLabels.contains(label)) {
          ambiguousLsn = Math.min(ambiguousLsn, usedLsn);
        }
      }
      if (ambiguousLsn < newPosition.tables().get(i).alteredLsn()) {
        throw new CopyRequiredException(
            "the log does not show which column or enum label of %s had a name before it was altered"
                .formatted(table.mapping()));
      }
    }
    ambiguousTables.clear();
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
