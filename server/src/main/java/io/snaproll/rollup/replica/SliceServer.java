package io.snaproll.rollup.replica;

import io.snaproll.change.DimensionValue;
import io.snaproll.cluster.Message;
import io.snaproll.cluster.Transport;
import io.snaproll.common.ByteReader;
import io.snaproll.common.ByteWriter;
import io.snaproll.lake.Member;
import io.snaproll.rollup.Shard;
import io.snaproll.rollup.Slice;
import io.snaproll.rollup.SnapshotUnavailableException;
import io.snaproll.rollup.segment.MissingExtentException;
import io.snaproll.runtime.Environment;
import io.snaproll.schema.Schema;
import io.snaproll.schema.View;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Sends other nodes the bases of their slices, at exactly the requested snapshot. It reads the
 * shards on a thread of its own.
 */
final class SliceServer {
  static final long MAX_WAIT_MILLIS = 1_000;

  /**
   * @param shardValue an encoded {@link DimensionValue}, or empty for the totals
   */
  record FetchSlice(
      long requestId, int viewId, byte[] shardValue, long[] shardIds, long snapshotId, int maxBytes)
      implements Message {
    static FetchSlice create(
        long requestId, Slice.Key key, BitSet shardIds, long snapshotId, int maxBytes) {
      ByteWriter value = new ByteWriter();
      if (key.shardValue() != null) {
        key.shardValue().write(value);
      }
      return new FetchSlice(
          requestId,
          key.viewId(),
          value.toByteArray(),
          shardIds.toLongArray(),
          snapshotId,
          maxBytes);
    }

    Slice.Key decodeKey() {
      return new Slice.Key(
          viewId, shardValue.length == 0 ? null : DimensionValue.read(new ByteReader(shardValue)));
    }
  }

  enum Status {
    FOUND,
    UNAVAILABLE,
    TOO_LARGE
  }

  record SliceFetched(long requestId, Status status, byte[] basePart) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  private final Environment environment;
  private final Transport transport;
  private final Supplier<Schema> schemas;
  private final Supplier<ServedShards> servedShards;

  SliceServer(
      Environment environment,
      Transport transport,
      Supplier<Schema> schemas,
      Supplier<ServedShards> servedShards) {
    this.environment = environment;
    this.transport = transport;
    this.schemas = schemas;
    this.servedShards = servedShards;
  }

  void start(SnapshotWaiters waiters) {
    Executor executor = environment.createExecutor("slice-send", 1);
    transport.register(
        FetchSlice.class,
        Runnable::run,
        (sender, request) -> {
          long deadlineMillis = environment.monotonicMillis() + MAX_WAIT_MILLIS;
          Runnable task = () -> sendReply(sender, request, deadlineMillis);
          var _ = waiters.add(request.snapshotId(), deadlineMillis, executor, task);
        });
  }

  /** Skipping an overdue request keeps the queue short when many nodes load at once. */
  private void sendReply(Member sender, FetchSlice request, long deadlineMillis) {
    if (environment.monotonicMillis() < deadlineMillis) {
      transport.send(sender, readBasePart(request));
    }
  }

  private SliceFetched readBasePart(FetchSlice request) {
    View view = schemas.get().findView(request.viewId()).orElse(null);
    List<Shard> shards =
        servedShards
            .get()
            .findAppliedShards(BitSet.valueOf(request.shardIds()), request.snapshotId());
    if (view == null || shards == null) {
      return createRefusal(request, Status.UNAVAILABLE);
    }
    try {
      byte[] encoded =
          Slice.encodeBase(
              shards, view, request.decodeKey(), request.snapshotId(), request.maxBytes());
      return encoded == null
          ? createRefusal(request, Status.TOO_LARGE)
          : new SliceFetched(request.requestId(), Status.FOUND, encoded);
    } catch (SnapshotUnavailableException | MissingExtentException e) {
      return createRefusal(request, Status.UNAVAILABLE);
    }
  }

  private static SliceFetched createRefusal(FetchSlice request, Status status) {
    return new SliceFetched(request.requestId(), status, new byte[0]);
  }
}
