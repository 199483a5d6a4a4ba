package io.snaproll.acceptance.workload;

import static io.snaproll.acceptance.harness.Waiting.getMonotonicMillis;

import io.snaproll.acceptance.harness.Endpoint;
import io.snaproll.acceptance.history.Operation.ReadAnswered;
import io.snaproll.acceptance.history.Read;
import io.snaproll.acceptance.model.Tile;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;

/** Sessions that carry a token, and reread snapshots until they expire. */
final class SessionReaders extends RandomReader {
  private static final int SESSION_COUNT = 256;

  private final AtomicLongArray sessionTokens = new AtomicLongArray(SESSION_COUNT);

  /** For each session, a snapshot it has seen and the time until which retention must keep it. */
  private final AtomicReferenceArray<Read.Exactly> seenSnapshots =
      new AtomicReferenceArray<>(SESSION_COUNT);

  SessionReaders(Context context, SplittableRandom random) {
    super(context, random);
  }

  /** Chooses the next read, which the result sends. */
  Runnable prepareRead(Endpoint node) {
    int session = random.nextInt(SESSION_COUNT);
    Read.Selector selector = chooseSelector(session);
    boolean isPage = selector instanceof Read.AtLeast && random.nextInt(20) == 0;
    List<Tile> tiles = Stream.generate(generator::generateTile).limit(isPage ? 5 : 1).toList();
    return () ->
        client.readTiles(node, tiles, selector).ifPresent(answer -> updateSession(session, answer));
  }

  /** 5% reread a retained snapshot, 10% start a new session, 5% read their own latest write. */
  private Read.Selector chooseSelector(int session) {
    int percentile = random.nextInt(100);
    Read.Exactly seenSnapshot = seenSnapshots.get(session);
    if (percentile < 5 && seenSnapshot != null && isRetained(seenSnapshot)) {
      return seenSnapshot;
    }
    if (percentile >= 90) {
      return new Read.AtLeast(0);
    }
    long writtenSnapshotId = percentile >= 85 ? client.getHighestAcknowledgedSnapshotId() : 0;
    return new Read.AtLeast(sessionTokens.accumulateAndGet(session, writtenSnapshotId, Math::max));
  }

  private void updateSession(int session, ReadAnswered answer) {
    sessionTokens.accumulateAndGet(session, answer.snapshotId(), Math::max);
    Read.Exactly seenSnapshot = seenSnapshots.get(session);
    if (seenSnapshot == null || !isRetained(seenSnapshot)) {
      seenSnapshots.set(session, Read.Exactly.ofAnswer(answer, retentionMillis));
    }
  }

  /** Stays true a little past the guarantee, so that some reads race the expiry. */
  private boolean isRetained(Read.Exactly snapshot) {
    return getMonotonicMillis() < snapshot.retainedUntilMillis() + retentionMillis / 2;
  }
}
