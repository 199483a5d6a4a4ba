package io.snaproll.ingest.source.postgres;

import com.google.common.base.Splitter;
import io.snaproll.ingest.source.SourceConnector;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import org.postgresql.replication.LogSequenceNumber;

/**
 * A state of the database: its last transaction, and the digest of a catalog that is at least as
 * new. As text it is the format's version, the LSN, and the rest in Base64.
 */
record Position(Position.Commit commit, long publicationHash, List<TableDigest> tables) {
  private static final String FORMAT_VERSION = "1";

  /**
   * Identifies a transaction in any history of the server. After a restore another one may have the
   * same LSN and id, but not the same time as well.
   *
   * @param lsn the start of the commit record; for a copy, the slot's consistent point
   * @param transactionId 0 for a copy
   * @param timeMicros since 2000
   */
  record Commit(long lsn, int transactionId, long timeMicros) {
    boolean isCopy() {
      return transactionId == 0;
    }

    @Override
    public String toString() {
      return "transaction %s at LSN %s"
          .formatted(Integer.toUnsignedString(transactionId), formatLsn(lsn));
    }
  }

  static Position createForCopy(long lsn, Catalog catalog) {
    return new Position(
        new Commit(lsn, 0, 0),
        catalog.publicationHash(),
        catalog.tables().stream().map(TableDigest::create).toList());
  }

  static String formatLsn(long lsn) {
    return LogSequenceNumber.valueOf(lsn).asString();
  }

  static long parseLsn(String text) {
    return LogSequenceNumber.valueOf(text).asLong();
  }

  /** Returns the position after {@code newCommit}; see {@link TableDigest#advance}. */
  Position advance(Commit newCommit, Catalog catalog, DroppedPartitionPolicy policy) {
    List<TableDigest> newTables = new ArrayList<>();
    for (int i = 0; i < tables.size(); i++) {
      newTables.add(
          tables
              .get(i)
              .advance(catalog.tables().get(i), policy, catalog.insertLsn(), newCommit.lsn()));
    }
    for (Catalog.Leaf leaf : listNewLeaves(catalog)) {
      if (findTableIndex(leaf.oid()) >= 0) {
        throw new SourceStoppedException(
            "partition %s moved between two mapped tables, and the log does not show when"
                .formatted(leaf.quotedName()));
      }
    }
    if (catalog.lacksTrigger() || catalog.publicationHash() != publicationHash) {
      boolean needsTrigger = catalog.tables().stream().anyMatch(Catalog.Table::isPartitioned);
      throw new SourceStoppedException(
          "the source's publication%s was altered or dropped, so the log may not show all changes"
              .formatted(needsTrigger ? " or the event trigger snaproll_attach" : ""));
    }
    return new Position(newCommit, publicationHash, newTables);
  }

  List<Catalog.Leaf> listNewLeaves(Catalog catalog) {
    List<Catalog.Leaf> leaves = new ArrayList<>();
    for (int i = 0; i < tables.size(); i++) {
      leaves.addAll(tables.get(i).listNewLeaves(catalog.tables().get(i)));
    }
    return leaves;
  }

  /** Returns the index of the table that has or had the leaf, or -1. */
  int findTableIndex(int leafOid) {
    for (int i = 0; i < tables.size(); i++) {
      if (tables.get(i).hasLeaf(leafOid)) {
        return i;
      }
    }
    return -1;
  }

  String format() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeInt(commit.transactionId());
    output.writeLong(commit.timeMicros());
    output.writeLong(publicationHash);
    for (TableDigest table : tables) {
      table.write(output);
    }
    String text =
        String.join(
            " ",
            FORMAT_VERSION,
            formatLsn(commit.lsn()),
            Base64.getEncoder().encodeToString(bytes.toByteArray()));
    if (text.length() > SourceConnector.MAX_POSITION_LENGTH) {
      throw new SourceStoppedException(
          ("the source has %d tables and %d partitions, but six times the tables plus the"
                  + " partitions may be at most 1,000; divide it into several sources")
              .formatted(tables.size(), tables.stream().mapToInt(t -> t.leaves().size()).sum()));
    }
    return text;
  }

  static Position parse(String text) throws IOException {
    List<String> parts = Splitter.on(' ').splitToList(text);
    if (parts.size() != 3 || !parts.getFirst().equals(FORMAT_VERSION)) {
      throw new IOException("the source's position has the unknown format " + parts.getFirst());
    }
    DataInputStream input =
        new DataInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(parts.get(2))));
    Commit commit = new Commit(parseLsn(parts.get(1)), input.readInt(), input.readLong());
    long publicationHash = input.readLong();
    List<TableDigest> tables = new ArrayList<>();
    while (input.available() > 0) {
      tables.add(TableDigest.read(input));
    }
    return new Position(commit, publicationHash, tables);
  }
}
