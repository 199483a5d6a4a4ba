package io.snaproll.tool.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.ingest.parse.EventFormat;
import io.snaproll.ingest.parse.EventParser;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.Erasure;
import io.snaproll.lake.Erasures;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.EventReader;
import io.snaproll.lake.datafile.MergedPackWriter;
import io.snaproll.lake.datafile.PackEraser;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.lake.datafile.SmallFiles;
import io.snaproll.lake.datafile.SmallFiles.RequestBatch;
import io.snaproll.schema.RowBatch;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.ObjectStores;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Writes the history of a lake's first table without a node. Old snapshots expire at once. */
public final class LakeBuilder {
  public static final String LAKE_ID = "test-lake";
  private static final long RETENTION_MILLIS = 1_000;

  public final Lake lake;
  private final CommitLog log;
  private final LakeState state;
  private long nextId = 1;

  public LakeBuilder(Path directory, String ddl) throws IOException {
    SchemaDefinition schema = SchemaDefinition.capture(ddl);
    lake =
        Lake.create(
            ObjectStores.create(directory.toString()),
            new LakeConfig(LAKE_ID, 0, schema, 1, 1, 1, RETENTION_MILLIS, 60_000, "UTC", 0));
    log = new CommitLog(lake);
    state = log.loadLatestState();
  }

  public RowBatch parseRows(String jsonLines) throws IOException {
    var body = new ByteArrayInputStream(jsonLines.getBytes(UTF_8));
    return new EventParser(lake.schema())
        .parse(body, EventFormat.JSON_LINES, lake.schema().tables().getFirst())
        .getFirst();
  }

  /** Writes one small file. A request in {@code rejectedIndexes} repeats an idempotency key. */
  public Command writeFile(List<String> requests, Set<Integer> rejectedIndexes) throws IOException {
    List<RequestBatch> batches = new ArrayList<>();
    List<Command.KeyedRequest> keys = new ArrayList<>();
    for (int index = 0; index < requests.size(); index++) {
      batches.add(new RequestBatch(index, parseRows(requests.get(index))));
      if (index == 0 || rejectedIndexes.contains(index)) {
        keys.add(new Command.KeyedRequest(index, nextId, nextId, 1));
      }
    }
    return new Command.CommitEvents(
        List.of(SmallFiles.write(lake, batches, state.getLatest().id(), nextId++)),
        requests.size(),
        keys,
        List.of(),
        lake.schema().version());
  }

  public long commitEvents(String jsonLines) throws IOException {
    return commit(List.of(writeFile(List.of(jsonLines), Set.of())));
  }

  public long commitChange(String ddl) throws IOException {
    SchemaDefinition definition = SchemaDefinition.capture(lake.schema(), ddl);
    return commit(List.of(Command.ChangeSchema.create(lake.schema(), definition, 1)));
  }

  /** Appends one log entry and returns its snapshot id. */
  public long commit(List<Command> commands) throws IOException {
    long snapshotId = state.getLatest().id() + 1;
    List<Proposal> proposals =
        commands.stream().map(command -> new Proposal(nextId++, snapshotId - 1, command)).toList();
    long timeMillis = snapshotId * RETENTION_MILLIS;
    LogEntry entry = new LogEntry(snapshotId, timeMillis, timeMillis, proposals);
    assertThat(log.tryAppend(entry)).isTrue();
    state.apply(entry);
    return snapshotId;
  }

  /** Packs every unpacked snapshot, deletes the replaced files and returns the new snapshot id. */
  public long commitPack() throws IOException {
    List<Snapshot> snapshots = state.toManifest().listUnpackedSnapshots();
    PackWriter writer = new PackWriter(lake);
    EventReader reader = new EventReader(lake, () -> state);
    for (Snapshot snapshot : snapshots) {
      for (RowBatch rows : reader.read(snapshot.id())) {
        writer.append(snapshot.id(), rows);
      }
      for (Snapshot.CommittedFile file : snapshot.files()) {
        lake.store().delete(file.file().key());
      }
    }
    return commit(
        List.of(new Command.AddPack(writer.finish(snapshots, state.getLatest().id(), nextId++))));
  }

  /** Packs every event, and rewrites the packs without the values. */
  void commitErasure(Erasure erasure) throws IOException {
    commit(List.of(new Command.StartErasure(erasure, lake.schema().version())));
    commit(List.of(new Command.ReportErasedBuckets(state.getErasures().count(), 1)));
    commitPack();
    while (state.getErasures().rewritesData()) {
      Erasures erasures = state.getErasures();
      var eraser = new PackEraser(lake, erasures, state.getLatest().id(), () -> nextId++);
      commit(List.of(eraser.rewriteNextPack(state.findPack(erasures.progress() + 1))));
    }
  }

  /** Merges all packs, which have one level, deletes their files and returns the snapshot id. */
  long commitMerge() throws IOException {
    List<Pack> sources = state.listPacks();
    Pack merged =
        MergedPackWriter.write(lake, sources, state.getLatest().id(), nextId++, () -> false);
    if (merged.level() <= Pack.MAX_FILE_LEVEL) {
      for (String key : sources.stream().flatMap(pack -> pack.listKeys().stream()).toList()) {
        lake.store().delete(key);
      }
    }
    return commit(List.of(new Command.MergePacks(merged)));
  }
}
