package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.store.ObjectCache;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Copies each event file that this node has written into the caches of its region's merge nodes,
 * while the log entry is written. That spares each of them a request, and the commit a round trip
 * before it is visible. No guarantee depends on it: the entry has the file's checksum, and a node
 * without a matching copy reads the lake. Thread-safe.
 */
public final class SmallFileExchange {
  /** With more, the writer's link would limit a burst, and the store's links are faster. */
  private static final long MAX_PUSHED_BYTES_PER_SECOND = 128L << 20;

  record FileWritten(String key, byte[] content) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  private final LongSupplier monotonicMillis;
  private final Transport transport;
  private final ObjectCache cache;
  private final Member self;
  private final Supplier<Membership> memberships;
  private long currentSecond;
  private long pushedBytes;

  SmallFileExchange(
      LongSupplier monotonicMillis,
      Transport transport,
      ObjectCache cache,
      Member self,
      Supplier<Membership> memberships) {
    this.monotonicMillis = monotonicMillis;
    this.transport = transport;
    this.cache = cache;
    this.self = self;
    this.memberships = memberships;
    transport.register(
        FileWritten.class, Runnable::run, (_, file) -> cache.addObject(file.key(), file.content()));
  }

  /** Does nothing unless the local cache has the file, which excludes large ones. */
  public void pushFile(String key) {
    byte[] content = cache.findObject(key);
    if (content == null) {
      return;
    }
    List<Member> recipients =
        memberships.get().listMembers(Member.Role.MERGE).stream()
            .filter(member -> !member.equals(self) && member.region().equals(self.region()))
            .toList();
    if (tryReserveBytes((long) recipients.size() * content.length)) {
      recipients.forEach(member -> transport.send(member, new FileWritten(key, content)));
    }
  }

  private synchronized boolean tryReserveBytes(long sizeBytes) {
    long second = Math.floorDiv(monotonicMillis.getAsLong(), 1_000);
    pushedBytes = second == currentSecond ? pushedBytes : 0;
    currentSecond = second;
    boolean fits = pushedBytes + sizeBytes <= MAX_PUSHED_BYTES_PER_SECOND;
    pushedBytes += fits ? sizeBytes : 0;
    return fits;
  }
}
