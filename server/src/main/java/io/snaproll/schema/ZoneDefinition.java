package io.snaproll.schema;

import io.snaproll.common.TimeZones;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A stored copy of one time zone's rules: the listed transitions, then rules that recur every year
 * after the last of them.
 */
public record ZoneDefinition(
    int initialOffsetSeconds, List<Transition> transitions, List<YearlyRule> yearlyRules) {
  /** From {@code epochSecond} on, local time is UTC plus {@code offsetSeconds}. */
  public record Transition(long epochSecond, int offsetSeconds) {
    static Transition copyOf(ZoneOffsetTransition transition) {
      return new Transition(
          transition.toEpochSecond(), transition.getOffsetAfter().getTotalSeconds());
    }
  }

  /** The fields of a {@link ZoneOffsetTransitionRule}. */
  public record YearlyRule(
      int month,
      int dayOfMonthIndicator,
      @Nullable DayOfWeek dayOfWeek,
      int secondOfDay,
      boolean endOfDay,
      TimeDefinition timeDefinition,
      int standardOffsetSeconds,
      int offsetBeforeSeconds,
      int offsetAfterSeconds) {
    static YearlyRule copyOf(ZoneOffsetTransitionRule rule) {
      return new YearlyRule(
          rule.getMonth().getValue(),
          rule.getDayOfMonthIndicator(),
          rule.getDayOfWeek(),
          rule.getLocalTime().toSecondOfDay(),
          rule.isMidnightEndOfDay(),
          rule.getTimeDefinition(),
          rule.getStandardOffset().getTotalSeconds(),
          rule.getOffsetBefore().getTotalSeconds(),
          rule.getOffsetAfter().getTotalSeconds());
    }

    Transition createTransition(int year) {
      return Transition.copyOf(
          ZoneOffsetTransitionRule.of(
                  Month.of(month),
                  dayOfMonthIndicator,
                  dayOfWeek,
                  LocalTime.ofSecondOfDay(secondOfDay),
                  endOfDay,
                  timeDefinition,
                  ZoneOffset.ofTotalSeconds(standardOffsetSeconds),
                  ZoneOffset.ofTotalSeconds(offsetBeforeSeconds),
                  ZoneOffset.ofTotalSeconds(offsetAfterSeconds))
              .createTransition(year));
    }
  }

  /** Copies a zone from {@link TimeZones}. */
  public static ZoneDefinition capture(String zoneName) {
    if (!ZoneId.getAvailableZoneIds().contains(zoneName)) {
      throw new SchemaException(
          "time zone '" + zoneName + "' is unknown; use an IANA name such as 'Europe/Paris'");
    }
    ZoneRules rules = TimeZones.getRules(ZoneId.of(zoneName));
    return new ZoneDefinition(
        rules.getOffset(Instant.MIN).getTotalSeconds(),
        rules.getTransitions().stream().map(Transition::copyOf).toList(),
        rules.getTransitionRules().stream().map(YearlyRule::copyOf).toList());
  }
}
