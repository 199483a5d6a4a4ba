package io.snaproll.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the merged rules with their two sources, because other tests take them as correct. */
class TimeZonesTest {
  private static final long PREDICTION_SECOND =
      Instant.parse("2070-01-01T00:00:00Z").getEpochSecond();
  private static final long END_SECOND = Instant.parse("2150-01-01T00:00:00Z").getEpochSecond();

  @Test
  void offsetsEqualTheJdksBefore1970AndTheNewerDatabasesAfterwards() {
    for (String name : ZoneId.getAvailableZoneIds()) {
      ZoneRules jdk = ZoneId.of(name).getRules();
      ZoneRules actual = TimeZones.getRules(ZoneId.of(name));
      boolean isBundleNewer = isBundleNewer(name);
      Stream.of(jdk, actual)
          .flatMapToLong(TimeZonesTest::listTransitionSeconds)
          .flatMap(second -> LongStream.of(second - 1, second))
          .forEach(
              second -> {
                int jdkOffset = getOffset(jdk, second);
                int expected =
                    isBundleNewer && second >= 0 ? getBundledOffset(name, second) : jdkOffset;
                assertThat(getOffset(actual, second))
                    .as("zone=%s second=%d", name, second)
                    .isIn(expected, second < PREDICTION_SECOND ? expected : jdkOffset);
              });
    }
  }

  private static boolean isBundleNewer(String name) {
    return org.threeten.bp.zone.ZoneRulesProvider.getAvailableZoneIds().contains(name)
        && org.threeten.bp.zone.ZoneRulesProvider.getVersions(name)
                .lastKey()
                .compareTo(ZoneRulesProvider.getVersions(name).lastKey())
            > 0;
  }

  private static LongStream listTransitionSeconds(ZoneRules rules) {
    return Stream.iterate(
            rules.nextTransition(Instant.parse("1800-01-01T00:00:00Z")),
            Objects::nonNull,
            transition -> rules.nextTransition(transition.getInstant()))
        .mapToLong(ZoneOffsetTransition::toEpochSecond)
        .takeWhile(second -> second < END_SECOND);
  }

  private static int getOffset(ZoneRules rules, long second) {
    return rules.getOffset(Instant.ofEpochSecond(second)).getTotalSeconds();
  }

  private static int getBundledOffset(String name, long second) {
    return org.threeten.bp.zone.ZoneRulesProvider.getRules(name, false)
        .getOffset(org.threeten.bp.Instant.ofEpochSecond(second))
        .getTotalSeconds();
  }
}
