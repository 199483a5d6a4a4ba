package io.snaproll.lake;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lake starts one level below this release's, so that the state can apply a raise. */
class FeatureLevelTest {
  private static final int LEVEL = FeatureLevelRange.SUPPORTED.max();
  private static final LakeConfig CONFIG = LakeConfigs.create(1);
  private static final Member EARLIER_MEMBER = createMember("earlier", LEVEL - 1);

  private final LakeState state =
      new LakeState(
          CONFIG, new SchemaCatalog(CONFIG.schema().compile()), Manifest.createInitial(CONFIG));

  @BeforeEach
  void addMember() {
    apply(new Command.SetRules(LogRules.CURRENT.withFeatureLevel(LEVEL - 1)));
    apply(new Command.AddMember(createMember("later", LEVEL + 1)));
  }

  @Test
  void refusesARaiseUntilAnEarlierNodeIsDrainedAndGone() {
    apply(new Command.AddMember(EARLIER_MEMBER));
    assertRefused(new Command.RaiseFeatureLevel(LEVEL), "not supported by earlier;");
    apply(new Command.RemoveMember(EARLIER_MEMBER));
    assertRefused(new Command.RaiseFeatureLevel(LEVEL), "not supported by earlier (missing);");
    assertThat(state.getRules().featureLevel()).isEqualTo(LEVEL - 1);

    apply(new Command.DrainMember(EARLIER_MEMBER));
    apply(new Command.RaiseFeatureLevel(LEVEL));

    assertThat(state.getRules().featureLevel()).isEqualTo(LEVEL);
  }

  @Test
  void refusesAnEarlierNodeThatJoinsAfterARaise() {
    apply(new Command.RaiseFeatureLevel(LEVEL));

    assertRefused(new Command.AddMember(EARLIER_MEMBER), "node earlier does not support");
    assertThat(state.getMembership().findMember("earlier")).isNull();
  }

  @Test
  void neverLowersTheLevel() {
    apply(new Command.RaiseFeatureLevel(LEVEL));
    apply(new Command.RaiseFeatureLevel(LEVEL - 1));

    assertThat(state.getRules().featureLevel()).isEqualTo(LEVEL);
  }

  @Test
  void stopsAtARaiseBeyondThisRelease() {
    assertThatExceptionOfType(UnsupportedFeatureLevelException.class)
        .isThrownBy(() -> apply(new Command.RaiseFeatureLevel(LEVEL + 1)));
  }

  private static Member createMember(String nodeId, int maxLevel) {
    return new Member(
        nodeId,
        maxLevel,
        nodeId,
        1,
        List.of(Member.Role.SERVE),
        false,
        Member.DEFAULT_REGION,
        new FeatureLevelRange(1, maxLevel));
  }

  private void assertRefused(Command command, String expectedDetail) {
    assertThat(apply(command))
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refusal -> assertThat(refusal.detail()).contains(expectedDetail));
  }

  private Outcome apply(Command command) {
    long id = state.getLatest().id() + 1;
    LogEntry entry = new LogEntry(id, id, id, List.of(new Proposal(id, id - 1, command)));
    return Objects.requireNonNull(state.apply(entry).get(id));
  }
}
