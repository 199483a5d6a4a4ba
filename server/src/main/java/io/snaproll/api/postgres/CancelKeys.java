package io.snaproll.api.postgres;

import io.netty.channel.Channel;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The keys by which a CancelRequest, which carries no password, names a connection of this
 * listener. A key takes the place of PostgreSQL's process id and secret, and has 63 random bits.
 * Thread-safe.
 */
public final class CancelKeys {
  private final SecureRandom random = new SecureRandom();
  private final Map<Long, Runnable> actionsByKey = new ConcurrentHashMap<>();

  /** Returns a key that runs {@code action} for as long as {@code channel} is open. */
  long registerAction(Channel channel, Runnable action) {
    long key = random.nextLong() >>> 1;
    actionsByKey.put(key, action);
    channel.closeFuture().addListener(_ -> actionsByKey.remove(key));
    return key;
  }

  /** Ignores an unknown key, as PostgreSQL does. */
  void runAction(long key) {
    actionsByKey.getOrDefault(key, () -> {}).run();
  }
}
