package io.snaproll.query.coordinate;

import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.query.coordinate.ShardRouter.Candidate;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ShardRouterTest {
  private final List<Candidate<String>> candidates = new ArrayList<>();

  @Test
  void readsFromFewNodesOfTheBestRank() {
    addCandidate("local", 0b00011, 0, 0);
    addCandidate("idle", 0b00111, 1, 0);
    addCandidate("busy", 0b11100, 1, 5);
    addCandidate("busier", 0b11100, 1, 9);
    addCandidate("avoided", 0b11111, 2, 0);

    assertThat(ShardRouter.coverShards(toBitSet(0b11111), candidates))
        .isEqualTo(Map.of("local", toBitSet(0b00011), "busy", toBitSet(0b11100)));
  }

  @Test
  void findsNoRouteIfAShardHasNoReplica() {
    addCandidate("local", 0b01, 0, 0);

    assertThat(ShardRouter.coverShards(toBitSet(0b11), candidates)).isNull();
  }

  private void addCandidate(String node, long shardBits, long rank, long load) {
    candidates.add(
        new Candidate<>(node, toBitSet(shardBits), new long[] {rank}, new long[] {load}));
  }

  private static BitSet toBitSet(long bits) {
    return BitSet.valueOf(new long[] {bits});
  }
}
