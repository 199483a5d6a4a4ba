package io.snaproll.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VersionExpiryTest {
  @Test
  void keepsAVersionForTheGracePeriodHoweverManyFollow() {
    VersionExpiry expiry = new VersionExpiry(1_000);
    for (int version = 1; version <= 101; version++) {
      assertThat(expiry.recordVersion(version, 10L * version)).isLessThan(1);
    }

    assertThat(expiry.recordVersion(102, 1_020)).isEqualTo(1);
    assertThat(expiry.recordVersion(103, 9_000)).isEqualTo(95);
  }
}
