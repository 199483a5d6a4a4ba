package io.snaproll.acceptance.workload;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;

import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.history.Operation.ReadAnswered;
import io.snaproll.acceptance.history.Read;
import io.snaproll.acceptance.model.Tile;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;

/**
 * Reads for a node's fast paths, which the open day ranges of {@link SessionReaders} mostly miss:
 * popular tiles, rankings, and tiles and pages at one of the last few snapshots.
 */
final class DashboardReaders extends RandomReader {
  private static final int RECENT_SNAPSHOT_COUNT = 32;
  private static final int TILES_PER_PAGE = 5;

  private final AtomicLong sessionToken = new AtomicLong();

  /** Answered snapshots, by id modulo the length. */
  private final AtomicReferenceArray<Read.Exactly> recentSnapshots =
      new AtomicReferenceArray<>(RECENT_SNAPSHOT_COUNT);

  DashboardReaders(Context context, SplittableRandom random) {
    super(context, random);
  }

  /** Chooses the next read, which the result sends. One in four is a page. */
  Runnable prepareRead(Endpoint node) {
    Read.Selector selector = chooseSelector();
    int tileCount = random.nextInt(4) == 0 ? TILES_PER_PAGE : 1;
    List<Tile> tiles = Stream.generate(generator::generateDashboardTile).limit(tileCount).toList();
    return () -> client.readTiles(node, tiles, selector).ifPresent(this::observeAnswer);
  }

  /** 30% name a recent snapshot, 35% carry the highest token of all dashboards, 35% have none. */
  private Read.Selector chooseSelector() {
    int percentile = random.nextInt(100);
    Read.Exactly recent = recentSnapshots.get(random.nextInt(RECENT_SNAPSHOT_COUNT));
    if (percentile < 30 && recent != null && getMonotonicMillis() < recent.retainedUntilMillis()) {
      return recent;
    }
    return new Read.AtLeast(percentile < 65 ? sessionToken.get() : 0);
  }

  private void observeAnswer(ReadAnswered answer) {
    long snapshotId = answer.snapshotId();
    if (sessionToken.getAndAccumulate(snapshotId, Math::max) < snapshotId) {
      recentSnapshots.set(
          (int) (snapshotId % RECENT_SNAPSHOT_COUNT),
          Read.Exactly.ofAnswer(answer, retentionMillis));
    }
  }
}
