package io.snaproll.rollup.replica;

import io.snaproll.cluster.LogFollower;
import io.snaproll.cluster.Peers;
import io.snaproll.cluster.Transport;
import io.snaproll.lake.Lake;
import io.snaproll.lake.Member;
import io.snaproll.rollup.Slice;
import io.snaproll.rollup.SliceSet;
import io.snaproll.rollup.replica.SliceDemand.Candidate;
import io.snaproll.rollup.replica.SliceServer.FetchSlice;
import io.snaproll.rollup.replica.SliceServer.SliceFetched;
import io.snaproll.runtime.Environment;
import io.snaproll.runtime.MemoryAccount;
import io.snaproll.schema.Schema;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Chooses this node's {@link Slice}s, and loads their bases from the owners. It keeps the most
 * frequently read ones that fit its share of the heap, by counts that halve every minute. Each node
 * decides alone, since a slice changes no answer. State belongs to the apply executor.
 */
final class SliceReplicator {
  private static final int MAX_SLICE_COUNT = 8_192;
  private static final int MAX_PENDING_FETCH_COUNT = 64;
  private static final int MAX_BASE_PART_BYTES = 16 << 20;
  private static final int MIN_READ_COUNT = 4;

  // Of the heap share. The sizes fluctuate with the undo logs, which must not cause loads.
  private static final int TARGET_SIZE_PERCENT = 80;
  private static final int EVICTION_SIZE_PERCENT = 92;

  private static final long SELECTION_INTERVAL_MILLIS = 300;
  private static final long DECAY_INTERVAL_MILLIS = 60_000;
  private static final long FETCH_TIMEOUT_MILLIS = 3 * SliceServer.MAX_WAIT_MILLIS;
  private static final long FAILURE_BACKOFF_MILLIS = 1_000;
  private static final long OVERSIZE_BACKOFF_MILLIS = 20_000;

  /** The request for one owner's part of a base. */
  private record Fetch(Slice slice, long deadlineMillis) {}

  /** A slice with a copy of its count, which readers change. */
  private record Resident(Slice slice, long readCount) {}

  private final Environment environment;
  private final Lake lake;
  private final LogFollower log;
  private final Transport transport;
  private final Peers peers;
  private final SliceDemand demand = new SliceDemand();
  private final SliceSet slices;
  private final long targetBytes;
  private final long evictionBytes;
  private final MemoryAccount.Reservation reservation;
  private final Map<Long, Fetch> fetchesById = new LinkedHashMap<>();
  private final Map<Slice.Key, Long> retryMillisByKey = new HashMap<>();
  private long nextSelectionMillis = Long.MIN_VALUE;
  private long nextDecayMillis = Long.MIN_VALUE;

  SliceReplicator(
      Environment environment,
      Lake lake,
      LogFollower log,
      Transport transport,
      Peers peers,
      RollupMemory memory,
      Executor executor) {
    this.environment = environment;
    this.lake = lake;
    this.log = log;
    this.transport = transport;
    this.peers = peers;
    // A node that needs slices has no combined totals.
    long maxBytes = memory.getCombinedTotalsBytes();
    slices = new SliceSet(maxBytes, key -> delayRetry(key, OVERSIZE_BACKOFF_MILLIS));
    targetBytes = maxBytes / 100 * TARGET_SIZE_PERCENT;
    evictionBytes = maxBytes / 100 * EVICTION_SIZE_PERCENT;
    reservation = memory.openReservation();
    transport.register(SliceFetched.class, executor, (_, reply) -> addBasePart(reply));
  }

  SliceDemand getDemand() {
    return demand;
  }

  SliceSet getSlices() {
    return slices;
  }

  /** Activates, removes and requests slices, for a node that serves {@code localShardIds}. */
  void reconcile(BitSet localShardIds) {
    slices.activateSlices();
    long nowMillis = environment.monotonicMillis();
    if (nowMillis < nextSelectionMillis) {
      return;
    }
    nextSelectionMillis = nowMillis + SELECTION_INTERVAL_MILLIS;
    retryMillisByKey.values().removeIf(retryMillis -> retryMillis <= nowMillis);
    for (Fetch fetch : List.copyOf(fetchesById.values())) {
      if (fetch.deadlineMillis() <= nowMillis) {
        abandonLoad(fetch.slice(), FAILURE_BACKOFF_MILLIS);
      }
    }
    Schema schema = lake.schema();
    if (nowMillis >= nextDecayMillis) {
      nextDecayMillis = nowMillis + DECAY_INTERVAL_MILLIS;
      demand.halveCounts();
      for (Slice slice : slices.listSlices()) {
        if (slice.getReadCount().getAndUpdate(count -> count / 2) == 0
            || !isNeeded(slice.getKey(), schema, localShardIds)) {
          slices.removeSlice(slice);
        }
      }
    }
    if (slices.canCreateSlice()) {
      selectSlices(schema, localShardIds);
    }
    demand.makeRoom();
    reservation.setSizeBytes(slices.getSizeBytes());
  }

  /** A node without shards has no feed. */
  private boolean isNeeded(Slice.Key key, Schema schema, BitSet localShardIds) {
    BitSet remoteIds = key.computeShardIds(lake.config().shardCount());
    remoteIds.andNot(localShardIds);
    return !localShardIds.isEmpty()
        && !remoteIds.isEmpty()
        && schema.findView(key.viewId()).isPresent();
  }

  private void selectSlices(Schema schema, BitSet localShardIds) {
    Queue<Resident> residents = new PriorityQueue<>(Comparator.comparingLong(Resident::readCount));
    for (Slice slice : slices.listSlices()) {
      residents.add(new Resident(slice, slice.getReadCount().get()));
    }
    while (slices.getSizeBytes() > evictionBytes) {
      slices.removeSlice(residents.remove().slice());
    }
    long freeCount = MAX_SLICE_COUNT - (long) residents.size();
    if (!residents.isEmpty()) {
      long meanBytes = slices.getSizeBytes() / residents.size();
      freeCount = Math.min(freeCount, (targetBytes - slices.getSizeBytes()) / meanBytes);
    }
    List<Candidate> candidates =
        demand.listCandidates(
            Math.max(0, MAX_PENDING_FETCH_COUNT - fetchesById.size()),
            MIN_READ_COUNT,
            key ->
                !slices.containsKey(key)
                    && !retryMillisByKey.containsKey(key)
                    && isNeeded(key, schema, localShardIds));
    for (Candidate candidate : candidates) {
      if (freeCount-- <= 0) {
        // The margin keeps slices of about equal popularity from replacing each other.
        if (residents.isEmpty()
            || candidate.readCount() < 2 * (residents.element().readCount() + MIN_READ_COUNT)) {
          return;
        }
        slices.removeSlice(residents.remove().slice());
      }
      startLoad(schema, candidate);
    }
  }

  private void startLoad(Schema schema, Candidate candidate) {
    Slice.Key key = candidate.key();
    Map<Member, BitSet> shardIdsByOwner = chooseOwners(key);
    if (shardIdsByOwner.isEmpty()) {
      delayRetry(key, FAILURE_BACKOFF_MILLIS);
      return;
    }
    Slice slice = slices.createSlice(schema, schema.findView(key.viewId()).orElseThrow(), key);
    slice.getReadCount().set(candidate.readCount());
    demand.removeKey(key);
    int maxBytes = (int) Math.min(MAX_BASE_PART_BYTES, slices.getMaxSliceBytes() / 4);
    Fetch fetch = new Fetch(slice, environment.monotonicMillis() + FETCH_TIMEOUT_MILLIS);
    shardIdsByOwner.forEach(
        (owner, shardIds) -> {
          // Random, so that a reply to an earlier process at this address matches no fetch.
          long requestId = environment.nextRandomLong();
          fetchesById.put(requestId, fetch);
          FetchSlice request =
              FetchSlice.create(requestId, key, shardIds, slices.getSnapshotId(), maxBytes);
          transport.send(owner, request);
        });
  }

  /** Assigns each shard of {@code key} to a node, or returns nothing if one is not served. */
  private Map<Member, BitSet> chooseOwners(Slice.Key key) {
    List<Member> members = new ArrayList<>(log.getState().getMembership().members());
    Collections.rotate(members, (int) environment.nextRandomLong());
    BitSet remainingIds = key.computeShardIds(lake.config().shardCount());
    Map<Member, BitSet> shardIdsByOwner = new LinkedHashMap<>();
    for (Member member : members) {
      BitSet shardIds = BitSet.valueOf(peers.getServeProgress(member).shardIds());
      shardIds.and(remainingIds);
      if (!shardIds.isEmpty()) {
        shardIdsByOwner.put(member, shardIds);
        remainingIds.andNot(shardIds);
      }
    }
    return remainingIds.isEmpty() ? shardIdsByOwner : Map.of();
  }

  private void addBasePart(SliceFetched reply) {
    Fetch fetch = fetchesById.remove(reply.requestId());
    if (fetch == null) {
      return;
    }
    switch (reply.status()) {
      case FOUND ->
          slices.addBasePart(fetch.slice(), reply.basePart(), !fetchesById.containsValue(fetch));
      case UNAVAILABLE -> abandonLoad(fetch.slice(), FAILURE_BACKOFF_MILLIS);
      case TOO_LARGE -> abandonLoad(fetch.slice(), OVERSIZE_BACKOFF_MILLIS);
    }
  }

  private void abandonLoad(Slice slice, long backoffMillis) {
    slices.removeSlice(slice);
    fetchesById.values().removeIf(fetch -> fetch.slice().equals(slice));
    delayRetry(slice.getKey(), backoffMillis);
  }

  private void delayRetry(Slice.Key key, long backoffMillis) {
    retryMillisByKey.put(key, environment.monotonicMillis() + backoffMillis);
  }
}
