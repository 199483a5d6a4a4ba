package io.snaproll.lake;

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

  Outcome execute(Command.MembershipChange command) {
    switch (command) {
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

  /** Places the bucket that a split adds. */
  void addBucket() {
    membership = membership.addBucket();
  }
}
