package io.snaproll.spark;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.snaproll.lake.Command;
import io.snaproll.lake.CommitLog;
import io.snaproll.lake.EventFile;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeState;
import io.snaproll.lake.LogEntry;
import io.snaproll.lake.Pack;
import io.snaproll.lake.Proposal;
import io.snaproll.lake.Snapshot;
import io.snaproll.lake.datafile.PackWriter;
import io.snaproll.schema.RowBatch;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * Fills a new marketplace lake with packs of orders, on all cores and without a node. The arguments
 * are the lake and the millions of events. Keys are random UUIDs, 12% of the events amend any
 * earlier order, and the 60,000 sellers follow Zipf(1). Time advances one day in 100M events.
 */
public final class LakeGenerator {
  private static final int SNAPSHOT_ROW_COUNT = 250_000;
  private static final int PACK_SNAPSHOT_COUNT = 4;
  private static final long START_MICROS = TimeUnit.DAYS.toMicros(20_454);
  private static final long MICROS_PER_EVENT = 864;
  private static final List<String> CURRENCIES = List.of("EUR", "GBP", "JPY", "USD");

  private final long seed = new SplittableRandom().nextLong();
  private final Lake lake;
  private final CommitLog log;
  private final LakeState state;

  private LakeGenerator(Lake lake) throws IOException {
    this.lake = lake;
    log = new CommitLog(lake);
    state = log.loadLatestState();
    checkState(state.getLatest().id() == 0, "the lake already has commits");
  }

  public static void main(String[] args) throws IOException {
    new LakeGenerator(Lake.open(ObjectStores.open(args[0]))).writePacks(Integer.parseInt(args[1]));
  }

  /** The small files are committed but never written, as if packing had replaced them. */
  private void writePacks(int packCount) throws IOException {
    for (int i = 0; i < packCount * PACK_SNAPSHOT_COUNT; i++) {
      String key = "data/orders/small/%016d-0.parquet".formatted(i);
      var file = new EventFile(0, key, SNAPSHOT_ROW_COUNT, 32L * SNAPSHOT_ROW_COUNT, 0, 8);
      commitCommand(new Command.CommitEvents(List.of(file), 1, List.of(), List.of(), 0));
    }
    List<Snapshot> snapshots = state.toManifest().listUnpackedSnapshots();
    for (Pack pack :
        Lists.partition(snapshots, PACK_SNAPSHOT_COUNT).parallelStream()
            .map(this::writePack)
            .toList()) {
      commitCommand(new Command.AddPack(pack));
    }
  }

  private void commitCommand(Command command) throws IOException {
    long id = state.getLatest().id() + 1;
    long timeMillis = System.currentTimeMillis();
    var entry =
        new LogEntry(id, timeMillis, timeMillis, List.of(new Proposal(id, id - 1, command)));
    checkState(log.tryAppend(entry), "another process has written snapshot %s", id);
    state.apply(entry);
  }

  private Pack writePack(List<Snapshot> snapshots) {
    try {
      PackWriter writer = new PackWriter(lake);
      for (Snapshot snapshot : snapshots) {
        RowBatch rows = new RowBatch(lake.schema().tables().getFirst(), SNAPSHOT_ROW_COUNT);
        for (int i = 0; i < SNAPSHOT_ROW_COUNT; i++) {
          addEvent(rows, (snapshot.id() - 1) * SNAPSHOT_ROW_COUNT + i);
        }
        writer.append(snapshot.id(), rows);
      }
      return writer.finish(snapshots, state.getLatest().id(), snapshots.getFirst().id());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addEvent(RowBatch rows, long eventIndex) {
    SplittableRandom event = new SplittableRandom(~(seed + eventIndex));
    boolean isAmendment = event.nextInt(100) < 12;
    long orderIndex = isAmendment ? event.nextLong(eventIndex + 1) : eventIndex;
    SplittableRandom order = new SplittableRandom(seed + orderIndex);
    int sellerId = (int) Math.pow(60_001, order.nextDouble());
    boolean isCancelled = isAmendment && event.nextInt(5) == 0;
    int row = rows.addRow();
    rows.setBytes(0, row, new UUID(order.nextLong(), order.nextLong()).toString().getBytes(UTF_8));
    rows.setLong(1, row, isAmendment ? event.nextInt(2, 6) : 1);
    if (isAmendment && event.nextInt(20) == 0) {
      rows.setDeleted(row);
      return;
    }
    rows.setLong(2, row, sellerId);
    rows.setLong(3, row, START_MICROS + orderIndex * MICROS_PER_EVENT);
    rows.setBytes(4, row, CURRENCIES.get(sellerId % CURRENCIES.size()).getBytes(UTF_8));
    rows.setBytes(5, row, (isCancelled ? "cancelled" : "placed").getBytes(UTF_8));
    rows.setLong(6, row, event.nextInt(100, 50_000));
    rows.setLong(7, row, isAmendment ? event.nextInt(100) : 0);
  }
}
