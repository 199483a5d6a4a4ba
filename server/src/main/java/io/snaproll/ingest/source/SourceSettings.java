package io.snaproll.ingest.source;

import io.snaproll.schema.DroppedPartitionPolicy;
import java.util.List;

/**
 * What a connector is constructed from.
 *
 * @param resourcePrefix at most 32 lower-case letters, digits and underscores, unique to this
 *     source of this lake. It names what the generations share, such as a publication.
 */
public record SourceSettings(
    String sourceName,
    ConnectionSettings connection,
    List<TableMapping> tables,
    String resourcePrefix,
    DroppedPartitionPolicy droppedPartitionPolicy) {

  /** Returns the name of a generation's own resource, such as a replication slot. */
  public String formatResourceName(long generation) {
    return resourcePrefix + "_" + generation;
  }
}
