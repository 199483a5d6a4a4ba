package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import io.snaproll.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinLimitsTest {
  @Test
  @ExpectedFailure("role=seller has its limit")
  void sixteenSellersCannotKeepAnotherFromPinning() {
    PinLimits limits = LogRules.CURRENT.getPinLimits(AccessRole.SELLER);
    List<Hold> pins = new ArrayList<>();
    for (int snapshotId = 0; snapshotId < 100; snapshotId++) {
      Principal owner = new Principal(AccessRole.SELLER, "seller-" + snapshotId % 16);
      if (limits.findExcess(owner, snapshotId, pins) == null) {
        pins.add(new Hold("pin-" + snapshotId, snapshotId, 0, 0, 1, 1, owner));
      }
    }

    assertThat(limits.findExcess(new Principal(AccessRole.SELLER, "other"), 100, pins)).isNull();
  }
}
