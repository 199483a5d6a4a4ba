package io.snaproll.common;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The rules of time zones, from the JDK's or the bundled IANA database, whichever is newer. A JDK
 * that is a few months old lacks changes that PostgreSQL and DuckDB have. Thread-safe.
 */
public final class TimeZones {
  /** The bundle's predictions for Asia/Gaza lack transitions from 2074 on. */
  private static final Instant COMPARISON_END = Instant.parse("2070-01-01T00:00:00Z");

  private static final Map<ZoneId, ZoneRules> RULES_BY_ZONE = new ConcurrentHashMap<>();

  private TimeZones() {}

  public static ZoneRules getRules(ZoneId zone) {
    // The provider of another zone decides whether its rules may be cached.
    return org.threeten.bp.zone.ZoneRulesProvider.getAvailableZoneIds().contains(zone.getId())
        ? RULES_BY_ZONE.computeIfAbsent(zone, TimeZones::loadRules)
        : zone.getRules();
  }

  private static ZoneRules loadRules(ZoneId zone) {
    String name = zone.getId();
    var bundled = org.threeten.bp.zone.ZoneRulesProvider.getVersions(name).lastEntry();
    if (bundled.getKey().compareTo(ZoneRulesProvider.getVersions(name).lastKey()) <= 0) {
      return zone.getRules();
    }
    ZoneRules merged = mergeRules(zone.getRules(), bundled.getValue());
    return listTransitions(merged).equals(listTransitions(zone.getRules()))
        ? zone.getRules()
        : merged;
  }

  private static List<ZoneOffsetTransition> listTransitions(ZoneRules rules) {
    return Stream.iterate(
            rules.nextTransition(Instant.EPOCH),
            transition -> transition != null && transition.getInstant().isBefore(COMPARISON_END),
            transition -> rules.nextTransition(transition.getInstant()))
        .toList();
  }

  /** Before 1970, the bundle has histories that IANA's default build and PostgreSQL's omit. */
  private static ZoneRules mergeRules(ZoneRules jdk, org.threeten.bp.zone.ZoneRules bundled) {
    List<ZoneOffsetTransition> transitions =
        Stream.concat(
                jdk.getTransitions().stream().filter(transition -> transition.toEpochSecond() < 0),
                bundled.getTransitions().stream()
                    .filter(transition -> transition.toEpochSecond() >= 0)
                    .map(TimeZones::convertTransition))
            .toList();
    ZoneOffset initialOffset = jdk.getOffset(Instant.MIN);
    return ZoneRules.of(
        initialOffset,
        initialOffset,
        List.of(),
        transitions,
        bundled.getTransitionRules().stream().map(TimeZones::convertRule).toList());
  }

  private static ZoneOffsetTransition convertTransition(
      org.threeten.bp.zone.ZoneOffsetTransition transition) {
    ZoneOffset offsetBefore = convertOffset(transition.getOffsetBefore());
    return ZoneOffsetTransition.of(
        LocalDateTime.ofEpochSecond(transition.toEpochSecond(), 0, offsetBefore),
        offsetBefore,
        convertOffset(transition.getOffsetAfter()));
  }

  private static ZoneOffsetTransitionRule convertRule(
      org.threeten.bp.zone.ZoneOffsetTransitionRule rule) {
    return ZoneOffsetTransitionRule.of(
        Month.of(rule.getMonth().getValue()),
        rule.getDayOfMonthIndicator(),
        rule.getDayOfWeek() == null ? null : DayOfWeek.of(rule.getDayOfWeek().getValue()),
        LocalTime.ofSecondOfDay(rule.getLocalTime().toSecondOfDay()),
        rule.isMidnightEndOfDay(),
        TimeDefinition.valueOf(rule.getTimeDefinition().name()),
        convertOffset(rule.getStandardOffset()),
        convertOffset(rule.getOffsetBefore()),
        convertOffset(rule.getOffsetAfter()));
  }

  private static ZoneOffset convertOffset(org.threeten.bp.ZoneOffset offset) {
    return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
  }
}
