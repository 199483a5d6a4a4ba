package io.snaproll.sql;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import io.snaproll.common.Json;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SessionZone;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values that SET changes and a rollback restores. Immutable. */
public final class Settings {
  static final Settings DEFAULT = new Settings(Map.of(), Map.of(), SessionZone.UTC);

  private static final int MAX_INERT_COUNT = 64;

  /** Lacks the settings that were never assigned. */
  private final Map<Setting, String> values;

  /** The assigned {@link InertSettings}, by their names in lower case. */
  private final Map<String, String> inertValues;

  private final SessionZone zone;
  private final OptionalLong snapshot;
  private final Optional<String> tag;
  private final OptionalLong maxStalenessMillis;
  private final long statementTimeoutMillis;

  private Settings(Map<Setting, String> values, Map<String, String> inertValues, SessionZone zone) {
    this.values = values;
    this.inertValues = inertValues;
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
    return new Settings(changed, inertValues, zone);
  }

  /** Returns the setting to its value in {@code defaults} if {@code value} is null. */
  Settings assignInertValue(String name, @Nullable String value, Settings defaults) {
    Map<String, String> changed = new HashMap<>(inertValues);
    changed.compute(name, (_, _) -> value != null ? value : defaults.inertValues.get(name));
    if (changed.size() > MAX_INERT_COUNT) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a session can assign " + MAX_INERT_COUNT + " settings without effect; reset some");
    }
    return new Settings(values, changed, zone);
  }

  String getInertValue(String name) {
    return inertValues.getOrDefault(name, "");
  }

  /** Returns whether a floating-point number has its shortest exact text. */
  boolean printsExactFloats() {
    return Integer.parseInt(getValue(Setting.EXTRA_FLOAT_DIGITS)) > 0;
  }

  boolean isReadOnly() {
    return getValue(Setting.READ_ONLY).equals("on");
  }

  Settings assignZone(SessionZone otherZone) {
    return new Settings(values, inertValues, otherZone);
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
    return new Settings(changed, inertValues, setting == Setting.TIME_ZONE ? defaults.zone : zone);
  }

  String getValue(Setting setting) {
    return switch (setting) {
      case TIME_ZONE -> zone.name();
      case READ_ONLY -> values.getOrDefault(setting, getValue(Setting.DEFAULT_READ_ONLY));
      default -> values.getOrDefault(setting, setting.defaultValue);
    };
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
                    ? SessionZones.formatAssignment(zone)
                    : setting.formatAssignment(getValue(setting)))
        .collect(joining());
  }

  /** Returns the statement that gives an engine's {@code current_setting} these values. */
  String formatVisibleValues() {
    Map<String, String> valuesByName = new HashMap<>(inertValues);
    for (Setting setting : Setting.values()) {
      if (setting != Setting.SNAPSHOT_ID && setting != Setting.MIN_SNAPSHOT) {
        valuesByName.put(Ascii.toLowerCase(setting.sqlName), getValue(setting));
      }
    }
    return "SET snaproll.settings = '%s';"
        .formatted(Json.MAPPER.writeValueAsString(valuesByName).replace("'", "''"));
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
