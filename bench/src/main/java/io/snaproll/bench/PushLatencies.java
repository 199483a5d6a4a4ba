package io.snaproll.bench;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Measures, for each commit that changes a sampled page, the time from its acknowledgement to the
 * first event at or after its snapshot. The snapshot's own age would hide the wait of the earlier
 * commits that an event combines, and a page that is never sent. Thread-safe.
 */
final class PushLatencies {
  private record Commit(long snapshotId, long timeMillis) {}

  private final Map<Integer, List<Commit>> commitsBySellerId = new HashMap<>();
  private final List<Integer> sellerIds;
  private final List<TreeMap<Long, Long>> arrivalMillisBySnapshotId = new ArrayList<>();

  /** {@code sellerIds} has the seller of each sampled subscription. */
  PushLatencies(List<Integer> sellerIds) {
    this.sellerIds = sellerIds;
    for (int sellerId : sellerIds) {
      commitsBySellerId.put(sellerId, new ArrayList<>());
      arrivalMillisBySnapshotId.add(new TreeMap<>());
    }
  }

  synchronized void recordOrder(int sellerId, long snapshotId, long timeMillis) {
    List<Commit> commits = commitsBySellerId.get(sellerId);
    if (commits != null && (commits.isEmpty() || commits.getLast().snapshotId() != snapshotId)) {
      commits.add(new Commit(snapshotId, timeMillis));
    }
  }

  synchronized void recordEvent(int sampleIndex, long snapshotId, long timeMillis) {
    arrivalMillisBySnapshotId.get(sampleIndex).put(snapshotId, timeMillis);
  }

  /** A commit without an event counts as a failure. */
  synchronized Latencies computeLatencies(long startMillis, long endMillis) {
    Latencies latencies = new Latencies();
    for (int index = 0; index < sellerIds.size(); index++) {
      for (Commit commit : commitsBySellerId.getOrDefault(sellerIds.get(index), List.of())) {
        if (commit.timeMillis() < startMillis || commit.timeMillis() >= endMillis) {
          continue;
        }
        var arrival = arrivalMillisBySnapshotId.get(index).ceilingEntry(commit.snapshotId());
        if (arrival == null) {
          latencies.recordFailure();
        } else {
          latencies.recordNanos(
              TimeUnit.MILLISECONDS.toNanos(arrival.getValue() - commit.timeMillis()));
        }
      }
    }
    return latencies;
  }
}
