package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;

/**
 * Assigns the version with which a MySQL row leaves its primary key, if the record key is another.
 * The events of a compressed transaction share one offset, and each counts its rows from 0, so a
 * later row of another partition may take that key with a lower index. The delete therefore gets
 * the version of the offset's first row. The consumer's thread owns it. The field names are part of
 * the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class BinlogDeleteVersions {
  /** Above the updates in an event of the default binlog_row_event_max_size. */
  private static final int MAX_UPSERT_COUNT = 512;

  private long eventOffset;

  /** Wins over all rows before that offset. */
  private long deleteVersion;

  /** Of the primary keys of the upserts at that offset; incomplete if there are too many. */
  private Set<Integer> keyHashes = new TreeSet<>();

  /** Records a new change. Returns false if it may delete an upsert at its own offset. */
  boolean recordChange(SourcePosition position, List<SourceRow> rows, VersionSequence versions) {
    if (position.computeEventOffset() != eventOffset) {
      eventOffset = position.computeEventOffset();
      deleteVersion = Math.max(versions.getHighestVersion(), position.computeFirstFineVersion());
      keyHashes.clear();
    }
    boolean ordered = true;
    for (SourceRow row : rows) {
      int hash = Hashing.farmHashFingerprint64().hashUnencodedChars(row.key()).asInt();
      boolean complete = keyHashes.size() <= MAX_UPSERT_COUNT;
      if (row.deleted()) {
        ordered = complete && !keyHashes.contains(hash);
      } else if (complete) {
        keyHashes.add(hash);
      }
    }
    return ordered;
  }

  /** Returns the output for the rows of the change that was recorded last. */
  ObjLongConsumer<SourceRow> wrapOutput(List<SourceRow> rows, ObjLongConsumer<SourceRow> output) {
    return (row, version) ->
        output.accept(
            row, row.deleted() && rows.contains(row) ? Math.min(version, deleteVersion) : version);
  }
}
