package io.snaproll.cluster;

import io.snaproll.lake.Member;
import io.snaproll.lake.Membership;
import io.snaproll.store.ObjectCache;
import java.util.List;
import java.util.function.Supplier;

/**
 * Copies each event file that this node has written into the caches of its region's merge nodes,
 * while the log entry is written. That spares each of them a request, and the commit a round trip
 * before it is visible. No guarantee depends on it: the entry has the file's checksum, and a node
 * without a matching copy reads the lake. Thread-safe.
 */
public final class SmallFileExchange {
  /** With more, the writer's link would limit a burst. */
  private static final int MAX_RECIPIENT_COUNT = 7;

  record FileWritten(String key, byte[] content) implements Message {
    @Override
    public boolean usesBulkConnection() {
      return true;
    }
  }

  private final Transport transport;
  private final ObjectCache cache;
  private final Member self;
  private final Supplier<Membership> memberships;

  SmallFileExchange(
      Transport transport, ObjectCache cache, Member self, Supplier<Membership> memberships) {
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
    if (recipients.size() <= MAX_RECIPIENT_COUNT) {
      recipients.forEach(member -> transport.send(member, new FileWritten(key, content)));
    }
  }
}
