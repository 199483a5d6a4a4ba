package io.snaproll.ingest.source.postgres;

import com.google.common.collect.ImmutableSortedMap;
import io.snaproll.ingest.source.TableMapping;
import java.util.List;
import java.util.Set;

/**
 * What one MVCC snapshot of the system catalogs says about the mapped tables. A <em>version</em> is
 * the {@code xmin} of a catalog row. It reveals a change even after that has been undone.
 *
 * @param tables in the order of the source's mappings
 * @param publicationHash covers the versions of the publication and of its list of tables, and with
 *     a partitioned table those of the {@link AttachTrigger}
 * @param lacksTrigger whether a table is partitioned, and that trigger is not in effect
 * @param writerIds transactions that have begun to replace a row on which the decoding of the log
 *     depends. They may have aborted.
 * @param insertLsn the end of the log, after every commit that the snapshot sees
 */
record Catalog(
    List<Catalog.Table> tables,
    long publicationHash,
    boolean lacksTrigger,
    Set<Integer> writerIds,
    Visibility visibility,
    long insertLsn) {

  /**
   * A mapped table.
   *
   * @param columns the mapped ones only
   * @param labels of the enums of those columns, by ascending OID
   * @param leaves the relations that store the rows, by OID: the partitions, or the table itself
   */
  record Table(
      TableMapping mapping,
      int oid,
      String quotedName,
      boolean isPartitioned,
      int keyConstraintOid,
      List<Column> columns,
      List<Label> labels,
      ImmutableSortedMap<Integer, Leaf> leaves) {}

  /**
   * A mapped column.
   *
   * @param index of the lake's column
   * @param typeOid of a domain, its base type; VARCHAR counts as TEXT
   */
  record Column(
      String name,
      int index,
      int number,
      int typeOid,
      boolean isEnum,
      boolean isKey,
      int version) {}

  record Label(int oid, int typeOid, String text, int version) {}

  /**
   * A relation that stores rows.
   *
   * @param attachmentHash covers the versions of its links to the table, its guard, and the
   *     expressions of mapped generated columns, which each partition can have of its own
   * @param isGuarded whether a publication lists it, so that it cannot be made unlogged
   */
  record Leaf(int oid, String quotedName, int fileNode, int attachmentHash, boolean isGuarded) {}

  List<Leaf> listLeaves() {
    return tables.stream().flatMap(table -> table.leaves().values().stream()).toList();
  }
}
