package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.Member.Role;
import java.util.BitSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, LakeConfig.ALL_REPLICAS})
  void placementStaysCompleteAndBalanced(int replicaCount) {
    LakeConfig config = LakeConfigs.create(replicaCount);
    Random random = new Random(replicaCount);
    Membership membership = Membership.createEmpty(config);
    for (int step = 0; step < 300; step++) {
      Member member = createMember(random.nextInt(9));
      Membership next =
          random.nextBoolean() ? membership.add(member, config) : membership.remove(member, config);
      int nodeCount = next.members().size();
      assertThat(next.shardOwners())
          .allSatisfy(
              ids ->
                  assertThat(ids)
                      .doesNotHaveDuplicates()
                      .hasSize(Math.min(replicaCount, nodeCount)));
      assertThat(next.bucketOwners())
          .allSatisfy(
              ids -> assertThat(ids).doesNotHaveDuplicates().hasSize(Math.min(2, nodeCount)));
      IntSummaryStatistics loads =
          next.members().stream()
              .mapToInt(other -> next.getShardIds(other.nodeId()).cardinality())
              .summaryStatistics();
      assertThat((long) loads.getMax() - loads.getMin()).isLessThanOrEqualTo(1);
      membership = next;
    }
  }

  @Test
  void restartMovesNothingAndJoinMovesOnlyToTheNewNode() {
    LakeConfig config = LakeConfigs.create(2);
    Membership three = Membership.createEmpty(config);
    for (int i = 0; i < 3; i++) {
      three = three.add(createMember(i), config);
    }
    Member restarted = new Member("n1", 99, "host", 1, List.of(Role.values()));
    assertThat(three.add(restarted, config).shardOwners()).isEqualTo(three.shardOwners());

    Membership four = three.add(createMember(3), config);
    for (Member member : three.members()) {
      BitSet gained = four.getShardIds(member.nodeId());
      gained.andNot(three.getShardIds(member.nodeId()));
      assertThat(gained.cardinality()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 6, 8})
  void returningNodeGetsItsOwnBucketsBack(int nodeCount) {
    LakeConfig config = LakeConfigs.create(2);
    Membership full = Membership.createEmpty(config);
    for (int i = 0; i < nodeCount; i++) {
      full = full.add(createMember(i), config);
    }
    for (Member member : full.members()) {
      Membership returned = full.remove(member, config).add(member, config);
      for (Member other : full.members()) {
        assertThat(returned.getBucketIds(other.nodeId()))
            .as("buckets of %s after %s returned", other.nodeId(), member.nodeId())
            .isEqualTo(full.getBucketIds(other.nodeId()));
      }
    }
  }

  @Test
  void drainOutlastsARemovalAndEndsWithARestart() {
    LakeConfig config = LakeConfigs.create(2);
    Member first = createMember(0);
    Membership drained =
        Membership.createEmpty(config)
            .add(first, config)
            .add(createMember(1), config)
            .drain(first, config);
    assertThat(drained.bucketOwners()).containsOnly(List.of("n1"));
    assertThat(drained.shardOwners()).containsOnly(List.of("n1"));
    assertThat(drained.remove(first, config).add(first, config)).isEqualTo(drained);

    Member restarted = new Member("n0", 99, "host", 0, List.of(Role.values()));
    assertThat(drained.add(restarted, config).drainedMembers()).isEmpty();
    assertThat(drained.add(restarted, config).findDrainRefusal(first).detail())
        .isEqualTo("node n0 has left or restarted");
  }

  @Test
  void lastNodeOfARoleCannotBeDrainedAndADrainedOneReplacesItWhenItFails() {
    LakeConfig config = LakeConfigs.create(2);
    Member first = createMember(0);
    Member server = new Member("n1", 1, "host", 1, List.of(Role.INGEST, Role.SERVE));
    Membership membership = Membership.createEmpty(config).add(first, config).add(server, config);
    assertThat(membership.findDrainRefusal(first).detail())
        .isEqualTo("node n0 is the last one with the merge role; add another first");
    assertThat(membership.findDrainRefusal(server)).isNull();

    assertThat(membership.drain(server, config).remove(first, config).shardOwners())
        .containsOnly(List.of("n1"));
  }

  private static Member createMember(int index) {
    return new Member("n" + index, index, "host", index, List.of(Role.values()));
  }
}
