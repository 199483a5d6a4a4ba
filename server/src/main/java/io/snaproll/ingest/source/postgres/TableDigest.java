package io.snaproll.ingest.source.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a position records of a {@link Catalog.Table}: enough to decide whether a later catalog
 * implies a change of rows that the log does not show. Hashes keep it short, and free of values.
 *
 * @param columnHash covers which column, of which family of types, each of the lake's columns
 *     follows
 * @param typeHash covers their exact types
 * @param definitionHash covers the versions of those columns, which any ALTER COLUMN changes
 * @param labelHash covers the {@code labelCount} oldest enum labels, so that more can be added
 * @param settledLabelCount of the oldest labels, which every unread transaction knows by their
 *     present names
 * @param alteredLsn an LSN after the last change of a mapped column or of the labels, or 0
 * @param departedLeaves partitions that have left the table, each with an LSN after its last change
 */
record TableDigest(
    int oid,
    int keyConstraintOid,
    int columnCount,
    long columnHash,
    long typeHash,
    long definitionHash,
    int labelCount,
    long labelHash,
    int settledLabelCount,
    long alteredLsn,
    SortedMap<Integer, TableDigest.Leaf> leaves,
    SortedMap<Integer, Long> departedLeaves) {

  record Leaf(int fileNode, int attachmentHash) {}

  static TableDigest create(Catalog.Table table) {
    return create(table, table.labels().size(), 0, new TreeMap<>());
  }

  private static TableDigest create(
      Catalog.Table table,
      int settledLabelCount,
      long alteredLsn,
      SortedMap<Integer, Long> departedLeaves) {
    SortedMap<Integer, Leaf> leaves = new TreeMap<>();
    table
        .leaves()
        .forEach((oid, leaf) -> leaves.put(oid, new Leaf(leaf.fileNode(), leaf.attachmentHash())));
    return new TableDigest(
        table.oid(),
        table.keyConstraintOid(),
        table.columns().size(),
        hashValues(
            table.columns().stream()
                .map(c -> List.of(c.index(), c.number(), ColumnKinds.getFamilyOid(c.typeOid())))),
        hashValues(table.columns().stream().map(Catalog.Column::typeOid)),
        hashDefinitions(table),
        table.labels().size(),
        hashLabels(table, table.labels().size()),
        settledLabelCount,
        alteredLsn,
        leaves,
        departedLeaves);
  }

  static long hashValues(Stream<?> values) {
    String text = values.map(String::valueOf).collect(joining(";"));
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }

  private static long hashDefinitions(Catalog.Table table) {
    return hashValues(table.columns().stream().map(Catalog.Column::version));
  }

  private static long hashLabels(Catalog.Table table, int count) {
    return hashValues(
        table.labels().stream().limit(count).map(label -> List.of(label.oid(), label.version())));
  }

  boolean hasLeaf(int leafOid) {
    return leaves.containsKey(leafOid) || departedLeaves.containsKey(leafOid);
  }

  /** Returns the partitions that this digest lacks. The log may lack some of their rows. */
  List<Catalog.Leaf> listNewLeaves(Catalog.Table table) {
    return table.leaves().values().stream().filter(leaf -> !hasLeaf(leaf.oid())).toList();
  }

  /** Returns how many of this digest's leaves {@code table} still has. */
  long countRemainingLeaves(Catalog.Table table) {
    return leaves.keySet().stream().filter(table.leaves()::containsKey).count();
  }

  /** Returns how many of those have not been truncated or rewritten, for whatever reason. */
  long countUnchangedFiles(Catalog.Table table) {
    return table.leaves().values().stream()
        .filter(
            leaf -> {
              Leaf known = leaves.get(leaf.oid());
              return known != null && known.fileNode() == leaf.fileNode();
            })
        .count();
  }

  /**
   * Returns the digest of {@code table}, or throws if rows may have changed without a trace in the
   * log. The caller handles {@link #listNewLeaves}.
   *
   * @param catalogLsn an LSN after every change that {@code table} shows
   * @param streamLsn the LSN up to which the stream will never be read again
   */
  TableDigest advance(
      Catalog.Table table, DroppedPartitionPolicy policy, long catalogLsn, long streamLsn) {
    SortedMap<Integer, Long> newDepartedLeaves = new TreeMap<>(departedLeaves);
    newDepartedLeaves.values().removeIf(lsn -> lsn <= streamLsn);
    boolean isAltered =
        hashDefinitions(table) != definitionHash || table.labels().size() != labelCount;
    long newAlteredLsn = isAltered ? catalogLsn : alteredLsn;
    int newSettledCount = streamLsn >= newAlteredLsn ? labelCount : settledLabelCount;
    TableDigest digest = create(table, newSettledCount, newAlteredLsn, newDepartedLeaves);
    requireSameDefinition(table, digest);
    for (Catalog.Leaf leaf : table.leaves().values()) {
      Leaf known = leaves.get(leaf.oid());
      if (departedLeaves.containsKey(leaf.oid())
          || (known != null && known.attachmentHash() != leaf.attachmentHash())) {
        throw createError(
            table,
            "partition %s was detached and attached again, or altered on its own"
                .formatted(leaf.quotedName()));
      }
    }
    List<Integer> droppedOids = new ArrayList<>(leaves.keySet());
    droppedOids.removeAll(table.leaves().keySet());
    for (int leafOid : droppedOids) {
      if (policy != DroppedPartitionPolicy.KEEP) {
        throw createDropError(table.mapping().toString(), leafOid, policy);
      }
      newDepartedLeaves.put(leafOid, catalogLsn);
    }
    if (digest.typeHash != typeHash) {
      throw createNumberTypeError(table);
    }
    if (digest.keyConstraintOid != keyConstraintOid) {
      // Widening a key column does this too.
      throw new CopyRequiredException(
          "the primary key of %s was dropped and added again".formatted(table.mapping()));
    }
    return digest;
  }

  /** The rewrite may have had a USING clause, so even a wider type needs a copy. */
  static CopyRequiredException createNumberTypeError(Catalog.Table table) {
    return new CopyRequiredException(
        "a mapped number of %s was given another numeric type".formatted(table.mapping()));
  }

  static RuntimeException createDropError(
      String tableName, int leafOid, DroppedPartitionPolicy policy) {
    String message =
        "the partition of %s with OID %s was dropped or detached"
            .formatted(tableName, Integer.toUnsignedString(leafOid));
    return policy == DroppedPartitionPolicy.RESYNC
        ? new CopyRequiredException(message)
        : new SourceStoppedException(
            message + "; a resync deletes its rows, and dropped_partitions declares a policy");
  }

  private void requireSameDefinition(Catalog.Table table, TableDigest digest) {
    if (digest.oid != oid) {
      throw createError(table, "it was replaced by another table of the same name");
    }
    if (digest.columnCount > columnCount) {
      throw new CopyRequiredException("a column of %s is newly mapped".formatted(table.mapping()));
    }
    if (digest.columnHash != columnHash) {
      throw createError(table, "a mapped column was dropped, renamed or given another type");
    }
    // VACUUM FULL and CLUSTER replace only the files, and SET DEFAULT only the definition.
    // A rewriting ALTER COLUMN replaces that and the file of every partition.
    if (digest.definitionHash != definitionHash
        && digest.typeHash == typeHash
        && countRemainingLeaves(table) > 0
        && countUnchangedFiles(table) == 0) {
      throw createError(table, "it was rewritten, and a mapped column was altered");
    }
    if (hashLabels(table, labelCount) != labelHash) {
      throw createError(table, "an enum label of a mapped column was renamed");
    }
  }

  static SourceStoppedException createError(Catalog.Table table, String cause) {
    return new SourceStoppedException(
        "the log may not show all changes of %s: %s".formatted(table.mapping(), cause));
  }

  void write(DataOutput output) throws IOException {
    output.writeInt(oid);
    output.writeInt(keyConstraintOid);
    output.writeShort(columnCount);
    output.writeLong(columnHash);
    output.writeLong(typeHash);
    output.writeLong(definitionHash);
    output.writeInt(labelCount);
    output.writeLong(labelHash);
    output.writeInt(settledLabelCount);
    output.writeLong(alteredLsn);
    output.writeInt(leaves.size());
    for (Map.Entry<Integer, Leaf> leaf : leaves.entrySet()) {
      output.writeInt(leaf.getKey());
      output.writeInt(leaf.getValue().fileNode());
      output.writeInt(leaf.getValue().attachmentHash());
    }
    output.writeInt(departedLeaves.size());
    for (Map.Entry<Integer, Long> leaf : departedLeaves.entrySet()) {
      output.writeInt(leaf.getKey());
      output.writeLong(leaf.getValue());
    }
  }

  static TableDigest read(DataInput input) throws IOException {
    TableDigest digest =
        new TableDigest(
            input.readInt(),
            input.readInt(),
            input.readUnsignedShort(),
            input.readLong(),
            input.readLong(),
            input.readLong(),
            input.readInt(),
            input.readLong(),
            input.readInt(),
            input.readLong(),
            new TreeMap<>(),
            new TreeMap<>());
    for (int count = input.readInt(); count > 0; count--) {
      digest.leaves.put(input.readInt(), new Leaf(input.readInt(), input.readInt()));
    }
    for (int count = input.readInt(); count > 0; count--) {
      digest.departedLeaves.put(input.readInt(), input.readLong());
    }
    return digest;
  }
}
