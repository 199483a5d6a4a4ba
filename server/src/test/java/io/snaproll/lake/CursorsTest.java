package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.common.Json;
import io.snaproll.lake.Command.CommitEvents;
import io.snaproll.lake.migration.LoadHistory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class CursorsTest {
  private static final LogRules LEVEL_3 = new LogRules(3, 0, 0, 0, 10, 0, List.of());
  private static final LogRules LEVEL_4 = new LogRules(4, 0, 0, 0, 10, 0, List.of());
  private static final String HASH = "0123456789abcdef".repeat(2);

  private LogRules rules = LEVEL_3;
  private Cursors cursors = new Cursors(Map.of(), LoadHistory.EMPTY);

  @Test
  void keepsTheLoadsThatMovedLast() {
    rules = LEVEL_4;
    commitEvents(0, new CursorUpdate("load-fence/0", null, "1"));
    for (int i = 0; i <= 10; i++) {
      commitEvents(0, new CursorUpdate("load/w/" + (i % 2 == 0 ? "" : "file.") + i, "0-x", "1"));
    }
    assertThat(cursors.copyPositions())
        .hasSize(11)
        .containsKey("load-fence/0")
        .doesNotContainKey("load/w/0");
    assertThat(cursors.getHistory()).isEqualTo(LoadHistory.EMPTY);
  }

  @Test
  void dropsOnlyTheFileIdentitiesOfLevel3AtTheUpgrade() {
    for (String kind : List.of("command.", "content.", "file.", "file.head.", "file.link.")) {
      commitEvents(0, new CursorUpdate("load/w/" + kind + HASH, "0-x", "1"));
    }
    commitEvents(1, new CursorUpdate("load/w/file.orders.csv", null, "1"));
    commitEvents(1, new CursorUpdate("kafka/file." + HASH, null, "1"));

    cursors.applyRules(LEVEL_3, LEVEL_4);
    assertThat(cursors.copyPositions())
        .containsOnlyKeys("load/w/file.orders.csv", "kafka/file." + HASH);
    assertThat(cursors.getHistory()).isEqualTo(LoadHistory.EMPTY);
  }

  @Test
  void level3RefusesAConditionalCommitAfterAnotherWrite() {
    commitEvents(0, new CursorUpdate("load/a", "0-x", "1"));
    commitEvents(0, new CursorUpdate("load/a", "1", "2"));
    CursorUpdate first = new CursorUpdate("load/b", null, "1", "load/a");
    assertThat(cursors.findConflict(List.of(first))).isNull();
    commitEvents(0, first);
    commitEvents(1);
    reloadCursors();
    List<CursorUpdate> second = List.of(new CursorUpdate("load/b", "1", "2", "load/a"));
    assertThat(cursors.findConflict(second)).isNull();

    commitEvents(0);
    assertThat(cursors.findConflict(second)).isNotNull();
    commitEvents(0, new CursorUpdate("load/a", "2", "3"));
    assertThat(cursors.findConflict(second)).isNotNull();
  }

  @Test
  void level3LetsNoFileDisplaceOrRefuseALoad() {
    commitEvents(0, new CursorUpdate("load/w/idle", null, "1"));
    CursorUpdate load = new CursorUpdate("load/w/a", null, "1");
    for (int i = 0; i < 35; i++) {
      commitEvents(0, load, new CursorUpdate("load/w/file." + i, null, "1"));
    }
    assertThat(cursors.findPosition("load/w/file.0")).isEqualTo("1");
    commitEvents(0, load, new CursorUpdate("load/w/file.35", null, "1"));
    assertThat(cursors.findPosition("load/w/file.0")).isNull();
    assertThat(cursors.findPosition("load/w/idle")).isEqualTo("1");
    CursorUpdate file = new CursorUpdate("load/w/file.1", null, "2");
    assertThat(cursors.findConflict(List.of(new CursorUpdate("load/w/a", "1", "2"), file)))
        .isNull();
    assertThat(cursors.findConflict(List.of(load, file))).isNotNull();
  }

  private void commitEvents(int tableId, CursorUpdate... updates) {
    List<EventFile> files = List.of(new EventFile(tableId, "data/file", 10, 100, 0, 1));
    cursors.applyCommit(new CommitEvents(files, 1, List.of(), List.of(updates), 0), rules);
  }

  private void reloadCursors() {
    byte[] json = Json.MAPPER.writeValueAsBytes(cursors.getHistory());
    cursors = new Cursors(cursors.copyPositions(), Json.MAPPER.readValue(json, LoadHistory.class));
  }
}
