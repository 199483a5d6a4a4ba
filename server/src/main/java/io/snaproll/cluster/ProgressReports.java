package io.snaproll.cluster;

import com.fasterxml.jackson.annotation.JsonFormat;
import io.snaproll.cluster.Peers.MergeProgress;
import io.snaproll.cluster.Peers.ServeProgress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest report of every other process. A node forwards a report at most once, so reports stop
 * arriving everywhere soon after their process stops, and their arrival shows that it is live.
 * Thread-safe; reads take no lock.
 */
final class ProgressReports {
  /** Covers the replacement of one relay on a report's path. */
  private static final long LIVENESS_TIMEOUT_MILLIS = 1_500;

  /** The state of one process, which numbers its reports. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  record Report(
      long incarnation,
      long sequenceNumber,
      boolean canLead,
      long packMergeBaseId,
      boolean isLoadingShards,
      ServeProgress serve,
      MergeProgress merge,
      OpenTransactions.Summary transactions) {}

  /** {@code isFromLivePeer} is false if its sender had not completed a recent round trip. */
  record Received(
      Report report, long senderIncarnation, boolean isFromLivePeer, long receiveMillis) {
    private boolean provesLiveness(long nowMillis) {
      return isFromLivePeer && nowMillis - receiveMillis < LIVENESS_TIMEOUT_MILLIS;
    }
  }

  private final Map<Long, Received> newestByIncarnation = new ConcurrentHashMap<>();
  private final Map<Long, Received> unforwardedByIncarnation = new LinkedHashMap<>();

  synchronized void recordReport(Received received) {
    long incarnation = received.report().incarnation();
    Received previous = newestByIncarnation.get(incarnation);
    if (previous == null || replaces(received, previous)) {
      newestByIncarnation.put(incarnation, received);
      if (received.isFromLivePeer()) {
        unforwardedByIncarnation.put(incarnation, received);
      }
    }
  }

  /** A link that works in one direction must not hide the reports that take a longer path. */
  private static boolean replaces(Received received, Received previous) {
    boolean isNewer = received.report().sequenceNumber() > previous.report().sequenceNumber();
    return received.isFromLivePeer()
        ? isNewer || !previous.isFromLivePeer()
        : isNewer && !previous.provesLiveness(received.receiveMillis());
  }

  synchronized List<Received> takeUnforwarded() {
    List<Received> reports = new ArrayList<>(unforwardedByIncarnation.values());
    unforwardedByIncarnation.clear();
    return reports;
  }

  @Nullable Report findReport(long incarnation) {
    Received received = newestByIncarnation.get(incarnation);
    return received == null ? null : received.report();
  }

  List<Received> listNewest() {
    return List.copyOf(newestByIncarnation.values());
  }

  boolean isLive(long incarnation, long nowMillis) {
    Received received = newestByIncarnation.get(incarnation);
    return received != null && received.provesLiveness(nowMillis);
  }

  void removeReceivedBefore(long millis) {
    newestByIncarnation.values().removeIf(received -> received.receiveMillis() < millis);
  }
}
