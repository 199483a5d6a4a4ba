package io.snaproll.sql;

import static java.util.stream.Collectors.joining;

import io.snaproll.query.plan.ReadOptions;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The values that SET changes and a rollback restores. Immutable. */
public final class Settings {
  static final Settings DEFAULT = new Settings(Map.of(), SessionZone.UTC);

  /** Lacks the settings that were never assigned. */
  private final Map<Setting, String> values;

  private final SessionZone zone;
  private final OptionalLong snapshot;
  private final Optional<String> tag;
  private final OptionalLong maxStalenessMillis;
  private final long statementTimeoutMillis;

  private Settings(Map<Setting, String> values, SessionZone zone) {
    this.values = values;
    this.zone = zone;
    snapshot = parseCount(values, Setting.SNAPSHOT);
    tag = Optional.ofNullable(values.get(Setting.TAG));
    maxStalenessMillis = parseCount(values, Setting.MAX_STALENESS);
    statementTimeoutMillis =
        SettingSyntax.parseMillis(values.getOrDefault(Setting.STATEMENT_TIMEOUT, "0"));
  }

  /** {@code value} is normalized. A snapshot and a tag clear each other. */
  Settings assignValue(Setting setting, String value) {
    Map<Setting, String> changed = copyValuesWithout(setting);
    changed.put(setting, value);
    return new Settings(changed, zone);
  }

  Settings assignZone(SessionZone otherZone) {
    return new Settings(values, otherZone);
  }

  /** Returns a setting to its value in {@code defaults}; a snapshot and a tag go together. */
  Settings resetValue(Setting setting, Settings defaults) {
    Map<Setting, String> changed = copyValuesWithout(setting);
    defaults.values.forEach(
        (other, value) -> {
          if (isClearedBy(other, setting)) {
            changed.put(other, value);
          }
        });
    return new Settings(changed, setting == Setting.TIME_ZONE ? defaults.zone : zone);
  }

  String getValue(Setting setting) {
    return setting == Setting.TIME_ZONE
        ? zone.name()
        : values.getOrDefault(setting, setting.defaultValue);
  }

  SessionZone zone() {
    return zone;
  }

  long statementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  boolean selectsSameSnapshot(Settings other) {
    return snapshot.equals(other.snapshot) && tag.equals(other.tag);
  }

  ReadOptions toReadOptions(long minSnapshotId) {
    return new ReadOptions(minSnapshotId, snapshot, tag, maxStalenessMillis, false);
  }

  /** Returns the script that replaces the settings of an engine's previous caller. */
  String formatEngineScript() {
    return Stream.of(Setting.values())
        .filter(Setting::isForwarded)
        .map(
            setting ->
                setting == Setting.TIME_ZONE
                    ? zone.formatAssignment()
                    : setting.formatAssignment(getValue(setting)))
        .collect(joining());
  }

  private Map<Setting, String> copyValuesWithout(Setting setting) {
    Map<Setting, String> copy = new EnumMap<>(Setting.class);
    copy.putAll(values);
    copy.keySet().removeIf(other -> isClearedBy(other, setting));
    return copy;
  }

  private static boolean isClearedBy(Setting other, Setting assigned) {
    return other == assigned || (selectsSnapshot(other) && selectsSnapshot(assigned));
  }

  private static boolean selectsSnapshot(Setting setting) {
    return setting == Setting.SNAPSHOT || setting == Setting.TAG;
  }

  private static OptionalLong parseCount(Map<Setting, String> values, Setting setting) {
    String value = values.get(setting);
    return value == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(value));
  }
}
