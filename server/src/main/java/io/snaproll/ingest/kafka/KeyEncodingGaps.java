package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.time.Duration;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stops a partition whose record key has changed its encoding, if tombstones of the later encoding
 * may have expired before its first read. They do not compact the records of the earlier one. The
 * consumer's thread owns it. The field names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class KeyEncodingGaps {
  private @Nullable Integer firstEncoding;

  /** The highest timestamp before the missing offsets, if they follow the last record. */
  private @Nullable Long gapStartMillis;

  private boolean gapsAccepted;

  void recordGap(long startMillis) {
    gapStartMillis = startMillis;
  }

  void checkRecord(
      IntSupplier keyEncoding, long readStartMillis, Supplier<Optional<Duration>> deleteRetention) {
    long ageMillis = gapStartMillis == null ? 0 : readStartMillis - gapStartMillis;
    gapStartMillis = null;
    if (firstEncoding == null) {
      firstEncoding = keyEncoding.getAsInt();
    } else if (ageMillis > 0
        && !gapsAccepted
        && keyEncoding.getAsInt() != firstEncoding
        && deleteRetention
            .get()
            .filter(retention -> ageMillis > retention.toMillis())
            .isPresent()) {
      throw new PartitionStoppedException(
          "the record key's type has changed, and missing offsets may be older than the topic's"
              + " delete.retention.ms, so records with the earlier encoding may be of rows whose"
              + " deletes compaction has removed. A skip continues; delete the rows that the source"
              + " lacks",
          accepted -> accepted.keyEncodingGaps.gapsAccepted = true);
    }
  }
}
