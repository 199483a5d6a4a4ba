package io.snaproll.query.push;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The pages that are due for a read. Owners take turns, and each has a limit of unfinished reads,
 * so one with many pages delays only its own. Owned by the thread of its {@link PageRefresher}.
 */
final class OwnerQueue {
  private static final int MAX_OWNER_READ_COUNT = 16;
  private static final int MAX_READ_COUNT = 512;

  /** A page that was taken, for {@link #finishTurn}. */
  record Turn(String ownerName, SharedPage page) {}

  private static final class Owner {
    final Queue<Turn> turns = new ArrayDeque<>(1);
    int readCount;

    boolean isRunnable() {
      return !turns.isEmpty() && readCount < MAX_OWNER_READ_COUNT;
    }
  }

  private final Map<String, Owner> ownersByName = new HashMap<>();
  private final Queue<Owner> runnableOwners = new ArrayDeque<>();
  private int readCount;

  void addPage(String ownerName, SharedPage page) {
    Owner owner = ownersByName.computeIfAbsent(ownerName, _ -> new Owner());
    boolean wasRunnable = owner.isRunnable();
    owner.turns.add(new Turn(ownerName, page));
    if (!wasRunnable && owner.isRunnable()) {
      runnableOwners.add(owner);
    }
  }

  @Nullable Turn pollTurn() {
    Owner owner = readCount < MAX_READ_COUNT ? runnableOwners.poll() : null;
    if (owner == null) {
      return null;
    }
    Turn turn = owner.turns.remove();
    owner.readCount++;
    readCount++;
    if (owner.isRunnable()) {
      runnableOwners.add(owner);
    }
    return turn;
  }

  void finishTurn(Turn turn) {
    readCount--;
    ownersByName.computeIfPresent(
        turn.ownerName(),
        (_, owner) -> {
          boolean wasRunnable = owner.isRunnable();
          owner.readCount--;
          if (!wasRunnable && owner.isRunnable()) {
            runnableOwners.add(owner);
          }
          return owner.readCount == 0 && owner.turns.isEmpty() ? null : owner;
        });
  }
}
