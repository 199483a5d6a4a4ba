package io.snaproll.query.push;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

final class OwnerQueueTest {
  @Test
  void anOwnerWithManySlowPagesDelaysOnlyItself() {
    OwnerQueue queue = new OwnerQueue();
    SharedPage page =
        new SharedPage(SharedPage.Key.of(List.of(), OptionalLong.empty()), List.of(), 0, 0);
    for (int i = 0; i < 1_000; i++) {
      queue.addPage("analyst", page);
    }
    queue.addPage("seller", page);

    List<OwnerQueue.Turn> turns = new ArrayList<>();
    for (OwnerQueue.Turn turn = queue.pollTurn(); turn != null; turn = queue.pollTurn()) {
      turns.add(turn);
    }

    assertThat(turns).hasSize(17).element(1).isEqualTo(new OwnerQueue.Turn("seller", page));
    queue.finishTurn(turns.getFirst());
    assertThat(queue.pollTurn()).isEqualTo(new OwnerQueue.Turn("analyst", page));
    assertThat(queue.pollTurn()).isNull();
  }
}
