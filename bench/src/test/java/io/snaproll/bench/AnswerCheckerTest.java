package io.snaproll.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class AnswerCheckerTest {
  private static final long[] FIRST_EVENTS = {Orders.packEvent(0, 1), Orders.packEvent(1, 2)};
  private static final long[] SECOND_EVENTS = {Orders.packEvent(2, 1), Orders.packEvent(1, 1)};

  private final Marketplace marketplace = new Marketplace(1, 10, 1, LocalDate.of(2027, 1, 5));
  private final Orders orders = new Orders(1, marketplace, HistorySize.EMPTY);
  private final int today = marketplace.getLastDay();
  private final Tile tile = new Tile(TileType.MARKETPLACE_TOTAL, new int[0], today, today, 0);

  @AutoClose
  private final AnswerChecker checker = new AnswerChecker(new Model(orders), new RunMonitor());

  @Test
  void appliesRequestsInSnapshotOrderWhateverTheSendAndAcknowledgementOrder() throws Exception {
    long firstId = checker.registerRequest(FIRST_EVENTS);
    long secondId = checker.registerRequest(SECOND_EVENTS);
    checker.submitSample(tile, 6, encodeAnswer(6, 0, FIRST_EVENTS, SECOND_EVENTS));
    checker.acknowledgeRequest(firstId, 6);
    checker.submitSample(tile, 5, encodeAnswer(5, 0, SECOND_EVENTS));
    checker.submitSample(tile, 3, encodeAnswer(3, 0));
    checker.acknowledgeRequest(secondId, 4);

    assertThat(checker.catchUp()).isEqualTo(6);
    assertThat(checker.getCheckedCount(tile.type())).isEqualTo(3);
  }

  @Test
  void rejectsAnAnswerThatIsOffByOneCent() {
    checker.acknowledgeRequest(checker.registerRequest(FIRST_EVENTS), 1);
    checker.submitSample(tile, 1, encodeAnswer(1, 1, FIRST_EVENTS));
    assertThatThrownBy(checker::catchUp).hasMessageContainingAll("wrong answer", "snapshot 1");
  }

  @Test
  void rejectsTheRowsOfAnotherSnapshot() {
    checker.acknowledgeRequest(checker.registerRequest(FIRST_EVENTS), 1);
    checker.acknowledgeRequest(checker.registerRequest(SECOND_EVENTS), 2);
    checker.submitSample(tile, 1, encodeAnswer(1, 0, FIRST_EVENTS, SECOND_EVENTS));
    assertThatThrownBy(checker::catchUp).hasMessageContaining("wrong answer");
  }

  @Test
  void rejectsACommitIntoASnapshotThatAlreadyExisted() {
    checker.acknowledgeRequest(checker.registerRequest(FIRST_EVENTS), 2);
    long requestId = checker.registerRequest(SECOND_EVENTS);
    assertThatThrownBy(() -> checker.acknowledgeRequest(requestId, 2))
        .hasMessageContaining("snapshot 2 existed before");
  }

  @Test
  void countsAnAnswerThatTheModelHasPassed() throws Exception {
    checker.acknowledgeRequest(checker.registerRequest(FIRST_EVENTS), 2);
    checker.catchUp();
    checker.submitSample(tile, 1, encodeAnswer(1, 0));
    assertThat(checker.getStaleSampleCount()).isEqualTo(1);
  }

  private byte[] encodeAnswer(long snapshotId, long errorCents, long[]... requests) {
    Model model = new Model(orders);
    Arrays.stream(requests).flatMapToLong(Arrays::stream).forEach(model::applyEvent);
    List<List<Object>> rows = model.computeRows(tile);
    if (errorCents != 0) {
      rows.getLast().add((Long) rows.getLast().removeLast() + errorCents);
    }
    return ApiClient.JSON.writeValueAsBytes(
        Map.of("snapshot_id", snapshotId, "columns", model.getColumnNames(tile), "rows", rows));
  }
}
