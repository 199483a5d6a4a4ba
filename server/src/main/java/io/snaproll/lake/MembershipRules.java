package io.snaproll.lake;

import io.snaproll.common.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rules of a {@link LakeState} for its leader and members. One thread applies, and any reads.
 */
final class MembershipRules {
  private final LakeConfig config;
  private volatile @Nullable Member leader;
  private volatile Membership membership;

  MembershipRules(LakeConfig config, Manifest manifest) {
    this.config = config;
    leader = manifest.leader();
    membership = manifest.membership();
  }

  @Nullable Member getLeader() {
    return leader;
  }

  Membership getMembership() {
    return membership;
  }

  Outcome execute(Command.MembershipChange command, int featureLevel) {
    switch (command) {
      // The process read the log before a raise, and exits when it reads the raise.
      case Command.AddMember(Member member) when member.featureLevels().max() < featureLevel -> {
        return new Outcome.Refused(
            ErrorCode.CONFLICT,
            "node %s does not support feature_level=%d".formatted(member.nodeId(), featureLevel));
      }
      case Command.ClaimLeadership(Member member) -> leader = member;
      case Command.AddMember(Member member) -> membership = membership.add(member, config);
      case Command.RemoveMember(Member member) -> membership = membership.remove(member, config);
      case Command.DrainMember(Member member) -> {
        Outcome.Refused refusal = membership.findDrainRefusal(member);
        if (refusal != null) {
          return refusal;
        }
        membership = membership.drain(member, config);
      }
      case Command.SetReplicas(int replicaCount) ->
          membership = membership.withReplicaCount(replicaCount, config);
    }
    return new Outcome.Applied();
  }

  /** A missing node counts, because it may still serve behind a partition, or return. */
  Outcome.@Nullable Refused findRaiseRefusal(int featureLevel) {
    List<String> nodeIds =
        Stream.concat(membership.members().stream(), membership.missingMembers().stream())
            .filter(member -> member.featureLevels().max() < featureLevel)
            .map(
                member ->
                    member.nodeId() + (membership.members().contains(member) ? "" : " (missing)"))
            .toList();
    return nodeIds.isEmpty()
        ? null
        : new Outcome.Refused(
            ErrorCode.CONFLICT,
            "feature_level=%d is not supported by %s; restart each with the later release, or drain and stop it"
                .formatted(featureLevel, String.join(", ", nodeIds)));
  }

  /** Places the bucket that a split adds. */
  void addBucket() {
    membership = membership.addBucket();
  }
}
