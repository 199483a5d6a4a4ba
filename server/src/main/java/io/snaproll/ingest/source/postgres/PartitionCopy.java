package io.snaproll.ingest.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.snaproll.ingest.source.ChangeSink;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Adds new partitions to a stream. The log lacks the rows that a table had when it was attached,
 * and the catalog does not say whether it had any.
 *
 * <p>So a partition's rows come from an MVCC snapshot, and the log contributes only the
 * transactions which that snapshot does not see. A marker is then written to the log, behind all
 * transactions that it sees. The stream delivers everything up to the marker as one transaction,
 * since no earlier state is complete.
 */
final class PartitionCopy implements AutoCloseable {
  private final Session session;
  private final Catalog catalog;
  private final Set<Integer> leafOids = new HashSet<>();
  private final Set<Integer> uncopiedOids = new HashSet<>();
  private final String marker = UUID.randomUUID().toString();

  /** Takes over {@code session}, and the snapshot in it. */
  PartitionCopy(
      Session session, CatalogReader catalogReader, Position position, List<Catalog.Leaf> leaves)
      throws IOException, SQLException {
    this.session = session;
    // The lock precedes the snapshot, which a later TRUNCATE or rewrite would not respect.
    session.execute(
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; LOCK TABLE %s IN ACCESS SHARE MODE"
            .formatted(leaves.stream().map(Catalog.Leaf::quotedName).collect(joining(", "))));
    catalog = catalogReader.readInTransaction(session);
    leaves.forEach(leaf -> leafOids.add(leaf.oid()));
    for (Catalog.Leaf leaf : position.listNewLeaves(catalog)) {
      if (!leaf.isGuarded() || !leafOids.contains(leaf.oid())) {
        throw createRestart(leaf);
      }
      uncopiedOids.add(leaf.oid());
    }
    if (!uncopiedOids.equals(leafOids)) {
      throw createRestart(leaves.getFirst());
    }
  }

  /** Returns the exception after which the next stream, which starts with a copy, has the leaf. */
  static IOException createRestart(Catalog.Leaf leaf) {
    return new IOException("reconnecting to add the new partition " + leaf.quotedName());
  }

  Catalog getCatalog() {
    return catalog;
  }

  String getMarker() {
    return marker;
  }

  boolean isMarker(ByteBuffer content) {
    return content.equals(UTF_8.encode(marker));
  }

  /**
   * Returns whether the log's change is needed, and then passes the rows that it applies to first.
   * The rows come no earlier, because a key may be deleted from another partition until then.
   */
  boolean prepareChange(int leafOid, int transactionId, ChangeSink sink)
      throws IOException, SQLException {
    if (!leafOids.contains(leafOid)) {
      return true;
    }
    if (catalog.visibility().isVisible(transactionId)) {
      return false;
    }
    copyLeaf(leafOid, sink);
    return true;
  }

  void copyRemainingLeaves(ChangeSink sink) throws IOException, SQLException {
    for (int leafOid : leafOids) {
      copyLeaf(leafOid, sink);
    }
  }

  private void copyLeaf(int leafOid, ChangeSink sink) throws IOException, SQLException {
    if (!uncopiedOids.remove(leafOid)) {
      return;
    }
    for (Catalog.Table table : catalog.tables()) {
      Catalog.Leaf leaf = table.leaves().get(leafOid);
      if (leaf != null) {
        LeafCopy.copyRows(session, table, leaf, "true", sink::insertRow);
      }
    }
  }

  @Override
  public void close() {
    session.close();
  }
}
