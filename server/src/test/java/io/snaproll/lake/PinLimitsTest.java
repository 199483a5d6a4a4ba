package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.access.AccessRole;
import io.snaproll.access.Principal;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PinLimitsTest {
  private static final Principal OTHER = new Principal(AccessRole.SELLER, "other");

  @Test
  void sixteenSellersCannotKeepAnotherFromPinning() {
    List<Hold> pins = fillPins(LogRules.CURRENT, 16);

    assertThat(pins).hasSize(64);
    assertThat(LogRules.CURRENT.findPinExcess(OTHER, -1, pins)).isNull();
  }

  @Test
  void firstPinsAreLimitedToo() {
    List<Hold> pins = fillPins(LogRules.CURRENT, 2_000);

    assertThat(LogRules.CURRENT.findPinExcess(OTHER, -1, pins)).contains("1000 pinned snapshots");
  }

  @Test
  void entriesOfEarlierFeatureLevelsKeepTheirOutcome() {
    List<Hold> pins = fillPins(LogRules.INITIAL, 100);

    assertThat(LogRules.INITIAL.findPinExcess(OTHER, -1, pins)).contains("64 pinned snapshots");
  }

  /** Returns the pins that are accepted if the sellers take turns, each with a new snapshot. */
  private static List<Hold> fillPins(LogRules rules, int sellerCount) {
    List<Hold> pins = new ArrayList<>();
    for (int snapshotId = 0; snapshotId < 2_000; snapshotId++) {
      Principal owner = new Principal(AccessRole.SELLER, "seller-" + snapshotId % sellerCount);
      if (rules.findPinExcess(owner, snapshotId, pins) == null) {
        pins.add(new Hold("pin-" + snapshotId, snapshotId, 0, 0, 1, 1, owner));
      }
    }
    return pins;
  }
}
