package io.snaproll.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.SourceCommit;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The companions of daily tags, in a lake that keeps one day and has one entry each hour. */
final class DailyTagsTest {
  private static final long HOUR_MILLIS = 3_600_000;
  private static final SchemaDefinition SCHEMA =
      SchemaDefinition.capture(
          """
          CREATE TABLE t (id BIGINT PRIMARY KEY, v BIGINT NOT NULL) WITH (version_column = 'v');
          CREATE SOURCE shop FROM POSTGRES CONNECTION db FOR TABLES (t)
          """);

  private Lake lake;
  private LakeState state;
  private long nextProposalId;

  @BeforeEach
  void createLake(@TempDir Path directory) throws IOException {
    LakeConfig config = new LakeConfig("lake", 0, SCHEMA, 2, 1, 2, 1_000, 600_000, "UTC", 1);
    lake = Lake.create(DirectoryStore.create(directory), config);
    state = new CommitLog(lake).loadLatestState();
  }

  @Test
  void companionMarksTheEndOfAGapAndIsDeletedWithItsTag() throws IOException {
    appendUntil(22);
    appendEntry(createCommit(null));
    appendUntil(25);
    appendEntry(createCommit("p"));
    appendUntil(47);
    assertThat(listTags()).containsExactly("daily-1970-01-01=23", "daily-1970-01-01.shop=26");

    appendUntil(48);
    assertThat(listTags()).containsExactly("daily-1970-01-02=47");
  }

  private static Command createCommit(@Nullable String position) {
    SourceCommit commit = new SourceCommit("shop@0", 0, 0, 1, position, null, 0, 0);
    return new Command.CommitEvents(List.of(), 1, List.of(), List.of(), 0, commit);
  }

  private void appendUntil(long snapshotId) throws IOException {
    while (state.getLatest().id() < snapshotId) {
      appendEntry(new Command.Barrier());
    }
  }

  private void appendEntry(Command command) throws IOException {
    Snapshot latest = state.getLatest();
    long id = latest.id() + 1;
    long timeMillis = id * HOUR_MILLIS;
    LogEntry entry = new LogEntry(id, timeMillis, timeMillis, List.of(), latest.commitTimeMillis());
    List<Command> commands = new ArrayList<>(new DailyTags(lake).listCommands(state, entry));
    commands.add(command);
    state.apply(
        entry.withProposals(
            commands.stream().map(next -> new Proposal(nextProposalId++, 0, next)).toList()));
  }

  private List<String> listTags() {
    return state.getRetention().tags().stream()
        .map(tag -> tag.name() + "=" + tag.snapshotId())
        .toList();
  }
}
