package io.snaproll.ingest.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PartitionAssignmentTest {
  private static final List<Member> MEMBERS =
      IntStream.range(0, 5)
          .mapToObj(i -> new Member("n" + i, i, "host", 1000 + i, List.of(Member.Role.INGEST)))
          .toList();

  @Test
  void balancesExactlyAmongUndrainedMembers() {
    PartitionAssignment assignment = new PartitionAssignment(MEMBERS, MEMBERS.subList(1, 2));
    assertThat(
            IntStream.range(0, 12)
                .mapToObj(
                    partition -> assignment.findOwner("t", partition, _ -> true).orElseThrow())
                .collect(Collectors.groupingBy(Member::nodeId, Collectors.counting())))
        .containsOnlyKeys("n0", "n2", "n3", "n4")
        .allSatisfy((_, partitionCount) -> assertThat(partitionCount).isEqualTo(3));
  }

  @Test
  void drainedMemberKeepsATopicThatNoOtherConsumes() {
    PartitionAssignment assignment = new PartitionAssignment(MEMBERS, MEMBERS);
    assertThat(assignment.findOwner("t", 0, MEMBERS.get(2)::equals)).contains(MEMBERS.get(2));
  }

  @Test
  void everyPartitionHasAnOwnerWhicheverAnnouncementsAreLost() {
    for (int seed = 0; seed < 2_000; seed++) {
      Random random = new Random(seed);
      PartitionAssignment assignment =
          new PartitionAssignment(MEMBERS, drawSubset(MEMBERS, random));
      List<Member> consumers = drawSubset(MEMBERS, random);
      int partition = random.nextInt(100);
      boolean isOwned = false;
      for (Member self : consumers) {
        Set<Member> announcers = Set.copyOf(drawSubset(consumers, random));
        isOwned |=
            assignment
                .findOwner("t", partition, m -> m.equals(self) || announcers.contains(m))
                .orElseThrow()
                .equals(self);
      }
      assertThat(isOwned).as("seed=%d", seed).isEqualTo(!consumers.isEmpty());
    }
  }

  private static List<Member> drawSubset(List<Member> members, Random random) {
    return members.stream().filter(_ -> random.nextBoolean()).toList();
  }
}
