package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.snaproll.cluster.Peers.MergeProgress;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.dataformat.cbor.CBORMapper;

/** The progress is an array without names, which nodes of release 4 exchange with later ones. */
class MergeProgressTest {
  private static final CBORMapper MAPPER = new CBORMapper();

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Release4Progress(
      long[] snapshotIds,
      List<Integer> lazyBucketIds,
      boolean hasIndexFailure,
      long[] operatorSnapshotIds,
      long minOperatorSnapshotId,
      long generationId,
      int[] rebuildPercents) {}

  @Test
  void eachReleaseReadsTheProgressOfTheOther() {
    var progress =
        new MergeProgress(new long[] {7}, List.of(), false, new long[0], 5, 3, new int[0], 9L);

    Release4Progress[] received =
        MAPPER.readValue(
            MAPPER.writeValueAsBytes(List.of(progress, progress)), Release4Progress[].class);
    MergeProgress[] returned =
        MAPPER.readValue(MAPPER.writeValueAsBytes(received), MergeProgress[].class);

    assertThat(returned)
        .hasSize(2)
        .allMatch(each -> each.getSnapshotId(0) == 7 && each.missingDiskBytes() == 0);
  }
}
