package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeriodicProposersTest {
  private static final long INTERVAL_MILLIS = 200;

  private final PeriodicProposers proposers = new PeriodicProposers();

  @BeforeEach
  void recordFirstProposals() {
    for (String nodeId : List.of("a", "b", "c")) {
      assertThat(proposers.recordProposal(nodeId, INTERVAL_MILLIS, true, 0)).isZero();
    }
    assertThat(proposers.recordProposal("a", INTERVAL_MILLIS, true, 200)).isEqualTo(50);
  }

  @Test
  void waitsUntilEveryDueNodeHasProposed() {
    proposers.recordProposal("b", INTERVAL_MILLIS, false, 205);
    assertThat(proposers.shouldWait(205)).isTrue();
    proposers.recordProposal("c", INTERVAL_MILLIS, false, 210);
    assertThat(proposers.shouldWait(210)).isFalse();
  }

  @Test
  void waitsOnceForANodeThatHasStopped() {
    proposers.recordProposal("b", INTERVAL_MILLIS, false, 240);
    assertThat(proposers.shouldWait(249)).isTrue();
    assertThat(proposers.shouldWait(250)).isFalse();

    proposers.recordProposal("a", INTERVAL_MILLIS, true, 400);
    proposers.recordProposal("b", INTERVAL_MILLIS, false, 401);
    assertThat(proposers.shouldWait(401)).isFalse();
  }

  @Test
  void doesNotDelayALateNodeForThoseThatHaveProposed() {
    proposers.recordProposal("b", INTERVAL_MILLIS, false, 205);
    assertThat(proposers.recordProposal("c", INTERVAL_MILLIS, true, 270)).isZero();
  }

  @Test
  void neverDelaysAnotherProposal() {
    proposers.recordProposal("d", 0, false, 205);
    proposers.recordProposal("b", INTERVAL_MILLIS, false, 206);
    assertThat(proposers.shouldWait(206)).isFalse();
  }
}
