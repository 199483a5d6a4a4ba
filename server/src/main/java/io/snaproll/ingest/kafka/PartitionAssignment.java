package io.snaproll.ingest.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.snaproll.lake.Member;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Ranks the ingest members for each partition, by the lake's membership alone. A partition belongs
 * to the first member that consumes its topic. Nodes may disagree about who does: the first real
 * consumer still finds none before itself, so no partition is left out, and cursors make a second
 * reader harmless.
 *
 * @param members ordered by node id
 */
record PartitionAssignment(List<Member> members, List<Member> drainedMembers) {
  /**
   * The first rank rotates, which balances exactly; a hash spreads the partitions of an absentee.
   */
  Optional<Member> findOwner(String topic, int partition, Predicate<Member> isConsumer) {
    List<Member> active = members.stream().filter(m -> !drainedMembers.contains(m)).toList();
    int firstIndex = Math.floorMod((long) topic.hashCode() + partition, Math.max(1, active.size()));
    return members.stream()
        .filter(isConsumer)
        .min(
            Comparator.<Member, Boolean>comparing(drainedMembers::contains)
                .thenComparing(member -> active.indexOf(member) != firstIndex)
                .thenComparingLong(member -> computeRank(member, topic, partition)));
  }

  private static long computeRank(Member member, String topic, int partition) {
    return Hashing.farmHashFingerprint64()
        .hashString(member.nodeId() + "/" + topic + "/" + partition, UTF_8)
        .asLong();
  }
}
