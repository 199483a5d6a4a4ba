package io.snaproll.merge;

import io.snaproll.cluster.BucketOwners;
import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.common.RequestException;
import io.snaproll.lake.BucketLayout;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.runtime.Environment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the {@link RowVersion}s of many keys on any node, with one message for each bucket. The
 * keys that an attempt leaves unanswered go to the next replica. No stored value leaves a merge
 * node. One thread owns it.
 */
public final class VersionLookups {
  static final long ATTEMPT_TIMEOUT_MILLIS = 1_000;
  private static final int MAX_ATTEMPT_COUNT = 10;

  private static final int ABSENT = 0;
  private static final int DELETED = 1;
  private static final int PRESENT = 2;

  /** {@code keys} are those of {@code bucketId} among {@code activeBucketCount} buckets. */
  record LookUpVersions(
      long requestId,
      int tableId,
      int bucketId,
      int activeBucketCount,
      byte[] keys,
      long minSnapshotId)
      implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  /** {@code versions} has the result of {@link #writeVersion} for each key. */
  record FoundVersions(long requestId, byte[] versions) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  private static final class Lookup {
    final DistinctKeys keys;
    final long minSnapshotId;
    final @Nullable RowVersion[] versions;
    final BitSet unansweredIndexes = new BitSet();
    final List<Long> requestIds = new ArrayList<>();
    final CompletableFuture<@Nullable RowVersion[]> result = new CompletableFuture<>();

    Lookup(DistinctKeys keys, long minSnapshotId) {
      this.keys = keys;
      this.minSnapshotId = minSnapshotId;
      versions = new RowVersion[keys.getKeys().size()];
      unansweredIndexes.set(0, versions.length);
    }
  }

  private record Request(Lookup lookup, IntList keyIndexes) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final BucketOwners bucketOwners;
  private final Executor executor;

  /** A timer has only the id, so that it keeps no finished lookup on the heap. */
  private final Map<Long, Lookup> lookupsById = new HashMap<>();

  private final Map<Long, Request> requestsById = new HashMap<>();

  /** {@code executor} is the owning thread, which also completes the results. */
  public VersionLookups(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      BucketOwners bucketOwners,
      Executor executor) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.transport = transport;
    this.peers = peers;
    this.bucketOwners = bucketOwners;
    this.executor = executor;
    transport.register(FoundVersions.class, executor, (_, found) -> addVersions(found));
  }

  /**
   * Returns the version at each key index, or null for a key that never had an event. Each is of
   * {@code minSnapshotId} or later, but they need not be of one snapshot.
   */
  public CompletableFuture<@Nullable RowVersion[]> lookUpVersions(
      DistinctKeys keys, long minSnapshotId) {
    Lookup lookup = new Lookup(keys, minSnapshotId);
    if (lookup.unansweredIndexes.isEmpty()) {
      return CompletableFuture.completedFuture(lookup.versions);
    }
    long lookupId = environment.nextRandomLong();
    lookupsById.put(lookupId, lookup);
    sendAttempt(lookupId, 0);
    return lookup.result.whenComplete(
        (_, _) -> {
          lookupsById.remove(lookupId);
          lookup.requestIds.forEach(requestsById::remove);
        });
  }

  static void writeVersion(@Nullable RowVersion row, ByteWriter writer) {
    writer.writeByte(row == null ? ABSENT : row.deleted() ? DELETED : PRESENT);
    if (row != null) {
      writer.writeSigned(row.version());
      writer.writeSigned(row.digest());
    }
  }

  private static @Nullable RowVersion readVersion(ByteReader reader) {
    int kind = reader.readByte();
    return kind == ABSENT
        ? null
        : new RowVersion(reader.readSigned(), kind == DELETED, reader.readSigned());
  }

  /** Each attempt divides the keys again, because a bucket may have split. */
  private void sendAttempt(long lookupId, int attemptIndex) {
    Lookup lookup = lookupsById.get(lookupId);
    if (lookup == null) {
      return;
    }
    if (attemptIndex == MAX_ATTEMPT_COUNT) {
      lookup.result.completeExceptionally(
          RequestException.unavailable(
              "no merge node answered for %d keys at min_snapshot=%d; retry"
                  .formatted(lookup.unansweredIndexes.cardinality(), lookup.minSnapshotId)));
      return;
    }
    long latestId = log.getState().getLatest().id();
    BucketLayout layout = lake.getBucketLayout();
    int activeCount = layout.countActiveBuckets(latestId);
    List<IntArrayList> indexesByBucket =
        Stream.generate(IntArrayList::new).limit(activeCount).toList();
    lookup.unansweredIndexes.stream()
        .forEach(
            keyIndex -> {
              long hash = lookup.keys.getHash(keyIndex);
              indexesByBucket.get(layout.computeBucketId(hash, activeCount)).add(keyIndex);
            });
    for (int bucketId = 0; bucketId < activeCount; bucketId++) {
      IntList keyIndexes = indexesByBucket.get(bucketId);
      List<Member> owners = listOwnersByProgress(bucketId);
      if (!keyIndexes.isEmpty() && !owners.isEmpty()) {
        ByteWriter keys = new ByteWriter();
        keyIndexes.intStream().mapToObj(lookup.keys.getKeys()::get).forEach(keys::writeBytes);
        long requestId = environment.nextRandomLong();
        lookup.requestIds.add(requestId);
        requestsById.put(requestId, new Request(lookup, keyIndexes));
        transport.send(
            owners.get(attemptIndex % owners.size()),
            new LookUpVersions(
                requestId,
                lookup.keys.getTableId(),
                bucketId,
                activeCount,
                keys.toByteArray(),
                lookup.minSnapshotId));
      }
    }
    environment.schedule(
        ATTEMPT_TIMEOUT_MILLIS, executor, () -> sendAttempt(lookupId, attemptIndex + 1));
  }

  private List<Member> listOwnersByProgress(int bucketId) {
    return bucketOwners.listHealthyOwners(bucketId).stream()
        .sorted(
            Comparator.comparingLong(
                owner -> -peers.getMergeProgress(owner).getRestoredSnapshotId(bucketId)))
        .toList();
  }

  private void addVersions(FoundVersions found) {
    Request request = requestsById.remove(found.requestId);
    if (request == null) {
      return;
    }
    Lookup lookup = request.lookup;
    ByteReader reader = new ByteReader(found.versions);
    for (int keyIndex : request.keyIndexes.toIntArray()) {
      lookup.versions[keyIndex] = readVersion(reader);
      lookup.unansweredIndexes.clear(keyIndex);
    }
    if (lookup.unansweredIndexes.isEmpty()) {
      lookup.result.complete(lookup.versions);
    }
  }
}
