package io.snaproll.ingest.kafka;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.snaproll.ingest.kafka.ChangeOrder.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The GTID numbers that a partition has passed in its latest origin. The members of a MySQL
 * replication group share one origin and take its numbers from separate blocks, so a new
 * transaction may have a lower number than an earlier one. The consumer's thread owns it. The field
 * names are part of the lake format.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
final class GtidBlocks {
  private static final int MAX_BLOCK_COUNT = 16;

  /** A tenth of the default group_replication_gtid_assignment_block_size. */
  private static final long MAX_NUMBER_DISTANCE = 100_000;

  private record Block(@Nullable Long serverId, long firstNumber, long lastNumber) {
    boolean isContinuedBy(long number) {
      return number > lastNumber && number - lastNumber <= MAX_NUMBER_DISTANCE;
    }
  }

  private String origin = "";

  /** From the least to the most recently extended. */
  private List<Block> blocks = new ArrayList<>();

  /** Whether several servers have committed transactions of the origin. */
  private boolean hasSeveralServers;

  /** {@code highestNumber} is that of the earlier transactions of the change's origin. */
  void recordTransaction(Change change, @Nullable Long highestNumber) {
    if (!hasOrigin(change.position())) {
      origin = change.position().parseGtidOrigin();
      hasSeveralServers = false;
      blocks.clear();
      if (highestNumber != null) {
        blocks.add(new Block(null, 0, highestNumber));
      }
    }
    hasSeveralServers = isOfGroup(change);
    long number = change.position().parseTransactionNumber();
    Block block =
        blocks.reversed().stream()
            .filter(b -> Objects.equals(b.serverId, change.serverId()) && b.isContinuedBy(number))
            .findFirst()
            .orElse(new Block(change.serverId(), number, number));
    blocks.remove(block);
    blocks.add(new Block(block.serverId, block.firstNumber, number));
    if (blocks.size() > MAX_BLOCK_COUNT) {
      blocks.removeFirst();
    }
  }

  boolean hasSeveralServers() {
    return hasSeveralServers;
  }

  /** Returns whether the change is of a group, and of no transaction that was read. */
  boolean isOutsideBlocks(Change change) {
    long number = change.position().parseTransactionNumber();
    return isOfGroup(change)
        && blocks.stream()
            .noneMatch(block -> number >= block.firstNumber && number <= block.lastNumber);
  }

  /** Returns whether the position is of a group, and does not continue the latest block. */
  boolean leavesLatestBlock(SourcePosition position) {
    return hasSeveralServers && hasOrigin(position) && !continuesLatestBlock(position);
  }

  boolean continuesLatestBlock(SourcePosition position) {
    return blocks.getLast().isContinuedBy(position.parseTransactionNumber());
  }

  private boolean isOfGroup(Change change) {
    return hasOrigin(change.position())
        && (hasSeveralServers
            || blocks.stream()
                .anyMatch(
                    block ->
                        block.serverId != null
                            && change.serverId() != null
                            && !block.serverId.equals(change.serverId())));
  }

  private boolean hasOrigin(SourcePosition position) {
    return position.hasGtid() && position.parseGtidOrigin().equals(origin);
  }
}
