package io.snaproll.acceptance.upgrade;

import static io.snaproll.acceptance.Fixtures.assertProblem;
import static io.snaproll.acceptance.Fixtures.formatOrder;
import static io.snaproll.acceptance.Fixtures.querySellerTotal;
import static io.snaproll.acceptance.Fixtures.readMetric;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.acceptance.harness.ApiClient;

class Release2LakeTest extends UpgradedLakeContract {
  Release2LakeTest() {
    super(
        new Fixture(
            "release-2",
            formatOrder("e", 1, 1, 50_000),
            Release2Lake.ARCHIVE,
            32,
            Release2Lake.PIN_ID,
            Release2Lake.PINNED_SNAPSHOT_ID,
            Release2Lake.NEWEST_SNAPSHOT_ID));
  }

  @Override
  void assertReleaseMetadata(ApiClient client) {
    assertProblem(querySellerTotal(client, 1, "snapshot=" + Release2Lake.LOST_SNAPSHOT_ID), 410);
    assertThat(readMetric(client, "snaproll_key_buckets")).isEqualTo(4);
    assertThat(client.getPath("/v1/snapshots?as_of=2027-01-08T21:49:13.830Z").getSnapshotId())
        .isEqualTo(179_944_493_077_385L);
  }
}
