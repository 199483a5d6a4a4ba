package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.cluster.Proposer.Precondition;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitCondition;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Proposal;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProposalQueueTest {
  private static final long LATEST_ID = 9;
  private static final long RESERVATION_MILLIS = 500;

  private final ProposalQueue queue =
      new ProposalQueue(condition -> condition.snapshotId() == LATEST_ID, _ -> {});

  @Test
  void delaysOnlyTheReservedTableUntilItsOwnerCommits() {
    addCommit(1, 0);
    addConditionalCommit(2, 100, LATEST_ID - 1);
    assertThat(takeIds(0)).containsExactly(1L);
    addCommit(3, 0);
    addCommit(4, 1);
    addConditionalCommit(5, 200, LATEST_ID);
    assertThat(takeIds(0)).containsExactly(4L);
    assertThat(takeIds(1)).isEmpty();

    addConditionalCommit(6, 100, LATEST_ID);
    assertThat(takeIds(2)).containsExactly(6L, 3L);
    assertThat(takeIds(3)).containsExactly(5L);
  }

  @Test
  void delaysACommitForOneReservationAtMost() {
    addConditionalCommit(1, 100, LATEST_ID - 1);
    assertThat(takeIds(0)).isEmpty();
    addCommit(2, 0);
    addConditionalCommit(3, 100, LATEST_ID);
    addConditionalCommit(4, 200, LATEST_ID - 1);

    assertThat(takeIds(1)).containsExactly(3L, 2L);
  }

  @Test
  void delaysCommitsThatNeedAnEntryEachForOneReservationAtMost() {
    addConditionalCommit(1, 100, LATEST_ID - 1);
    assertThat(takeIds(0)).isEmpty();
    addCommit(2, 0);
    addCommit(3, 0);
    addConditionalCommit(4, 100, LATEST_ID);
    addConditionalCommit(5, 200, LATEST_ID - 1);

    for (long expectedId : List.of(4L, 2L, 3L)) {
      assertThat(queue.takeProposals(0, 1)).extracting(Proposal::id).containsExactly(expectedId);
    }
  }

  @Test
  void delaysACommitOfTwoTablesOnlyForTheReservationsThatItMet() {
    Precondition ofSecondTable =
        new Precondition(new CommitCondition(LATEST_ID - 1, 1), 200, RESERVATION_MILLIS);
    addConditionalCommit(1, 100, LATEST_ID - 1);
    assertThat(takeIds(0)).isEmpty();
    List<EventFile> files =
        List.of(new EventFile(0, "data/a", 1, 1, 0, 1), new EventFile(1, "data/b", 1, 1, 0, 1));
    queue.addProposal(new Proposal(2, 0, new Command.CommitEvents(files, 1, List.of())), null);
    queue.addProposal(createCommit(3, 1), ofSecondTable);
    assertThat(takeIds(1)).isEmpty();

    addConditionalCommit(4, 100, LATEST_ID);
    assertThat(takeIds(2)).containsExactly(4L, 2L);
  }

  @Test
  void reservesNothingForTheResendOfACommittedProposal() {
    addConditionalCommit(1, 100, LATEST_ID);
    assertThat(takeIds(0)).containsExactly(1L);
    addConditionalCommit(1, 100, LATEST_ID - 1);
    assertThat(takeIds(1)).isEmpty();

    addCommit(2, 0);
    assertThat(takeIds(2)).containsExactly(2L);
  }

  @Test
  void releasesTheTableOfASilentOwner() {
    addConditionalCommit(1, 100, LATEST_ID - 1);
    assertThat(takeIds(0)).isEmpty();
    addCommit(2, 0);
    addConditionalCommit(3, 100, LATEST_ID - 1);
    assertThat(takeIds(RESERVATION_MILLIS - 1)).isEmpty();
    assertThat(takeIds(RESERVATION_MILLIS)).containsExactly(2L);
  }

  private void addCommit(long id, int tableId) {
    queue.addProposal(createCommit(id, tableId), null);
  }

  private void addConditionalCommit(long id, long ownerId, long snapshotId) {
    queue.addProposal(
        createCommit(id, 0),
        new Precondition(new CommitCondition(snapshotId, 0), ownerId, RESERVATION_MILLIS));
  }

  private static Proposal createCommit(long id, int tableId) {
    EventFile file = new EventFile(tableId, "data/" + id, 1, 1, 0, 1);
    return new Proposal(id, 0, new Command.CommitEvents(List.of(file), 1, List.of()));
  }

  private List<Long> takeIds(long nowMillis) {
    return queue.takeProposals(Long.MAX_VALUE, nowMillis).stream().map(Proposal::id).toList();
  }
}
