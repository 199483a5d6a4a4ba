package io.snaproll.sql;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.snaproll.query.plan.ReadOptions;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What SET changes and a rollback restores. Immutable. */
record Settings(
    OptionalLong snapshot,
    Optional<String> tag,
    OptionalLong maxStalenessMillis,
    String applicationName,
    long statementTimeoutMillis) {
  static final String SERVER_VERSION = "18.0 (snaproll)";
  static final Settings DEFAULT =
      new Settings(OptionalLong.empty(), Optional.empty(), OptionalLong.empty(), "", 0);

  /** The parameters that have one value, and that a client is told when it connects. */
  static final Map<String, String> REPORTED_CONSTANTS =
      Map.of(
          "server_version", SERVER_VERSION,
          "server_encoding", "UTF8",
          "client_encoding", "UTF8",
          "DateStyle", "ISO, MDY",
          "TimeZone", "UTC",
          "integer_datetimes", "on",
          "standard_conforming_strings", "on");

  /** The parameters that have one value, and the spellings of it that SET accepts. */
  private static final Map<String, Pattern> CONSTANT_PATTERNS =
      Map.of(
          "client_encoding", Pattern.compile("'?(utf[-_]?8|unicode|sql_ascii)'?"),
          "datestyle", Pattern.compile("iso(, *(mdy|us))?"),
          "timezone", Pattern.compile("(etc/)?(utc|gmt)"),
          "standard_conforming_strings", Pattern.compile("on"),
          "search_path", Pattern.compile("(\"?\\$user\"?, *)?public"),
          // With any of these, a floating-point number has its shortest exact text.
          "extra_float_digits", Pattern.compile("[123]"));

  private static final int MAX_VALUE_LENGTH = 256;
  private static final Pattern DURATION =
      Pattern.compile(" *(\\d+(?:\\.\\d+)?) *(ms|s|min|h|d)? *");
  private static final ImmutableMap<String, Long> MILLIS_BY_UNIT =
      ImmutableMap.of("d", 86_400_000L, "h", 3_600_000L, "min", 60_000L, "s", 1_000L, "ms", 1L);

  /**
   * Changes a setting, or clears it if {@code value} is null. A snapshot and a tag clear each
   * other.
   */
  Settings assign(String name, @Nullable String value) {
    if (value != null && value.length() > MAX_VALUE_LENGTH) {
      throw createValueError(name, value, "expected at most " + MAX_VALUE_LENGTH + " characters");
    }
    return switch (name) {
      case "snaproll.snapshot" ->
          new Settings(
              parseOptionalCount(name, value),
              Optional.empty(),
              maxStalenessMillis,
              applicationName,
              statementTimeoutMillis);
      case "snaproll.tag" ->
          new Settings(
              OptionalLong.empty(),
              Optional.ofNullable(value),
              maxStalenessMillis,
              applicationName,
              statementTimeoutMillis);
      case "snaproll.max_staleness_ms" ->
          new Settings(
              snapshot,
              tag,
              parseOptionalCount(name, value),
              applicationName,
              statementTimeoutMillis);
      case "application_name" ->
          new Settings(
              snapshot,
              tag,
              maxStalenessMillis,
              requireNonNullElse(value, ""),
              statementTimeoutMillis);
      case "statement_timeout" ->
          new Settings(
              snapshot,
              tag,
              maxStalenessMillis,
              applicationName,
              value == null ? 0 : parseMillis(name, value));
      default -> {
        Pattern pattern = CONSTANT_PATTERNS.get(name);
        if (pattern == null) {
          throw SqlException.unsupported("setting " + name);
        }
        if (value != null && !pattern.matcher(Ascii.toLowerCase(value)).matches()) {
          throw createValueError(name, value, "it is always " + show(name));
        }
        yield this;
      }
    };
  }

  /** Returns a setting to its value in {@code defaults}; a snapshot and a tag go together. */
  Settings reset(String name, Settings defaults) {
    boolean isSelection = name.equals("snaproll.snapshot") || name.equals("snaproll.tag");
    String source =
        !isSelection ? name : defaults.tag.isPresent() ? "snaproll.tag" : "snaproll.snapshot";
    Settings cleared = assign(source, null);
    String value = defaults.show(source);
    return value.isEmpty() ? cleared : cleared.assign(source, value);
  }

  boolean selectsSameSnapshot(Settings other) {
    return snapshot.equals(other.snapshot) && tag.equals(other.tag);
  }

  ReadOptions toReadOptions(long minSnapshotId) {
    return new ReadOptions(minSnapshotId, snapshot(), tag(), maxStalenessMillis(), false);
  }

  String show(String name) {
    return switch (name) {
      case "snaproll.snapshot" -> format(snapshot);
      case "snaproll.tag" -> tag.orElse("");
      case "snaproll.max_staleness_ms" -> format(maxStalenessMillis);
      case "application_name" -> applicationName;
      case "statement_timeout" -> formatMillis(statementTimeoutMillis);
      case "search_path" -> Catalog.VIEW_SCHEMA;
      case "extra_float_digits" -> "1";
      case "transaction_isolation" -> "repeatable read";
      case "transaction_read_only" -> "on";
      default ->
          REPORTED_CONSTANTS.entrySet().stream()
              .filter(entry -> Ascii.equalsIgnoreCase(entry.getKey(), name))
              .map(Map.Entry::getValue)
              .findFirst()
              .orElseThrow(
                  () ->
                      SqlState.UNDEFINED_OBJECT.createError("setting " + name + " does not exist"));
    };
  }

  static long parseCount(String name, String value) {
    Long count = Longs.tryParse(value);
    if (count == null || count < 0) {
      throw createValueError(name, value, "expected an integer that is not negative");
    }
    return count;
  }

  private static long parseMillis(String name, String value) {
    Matcher matcher = DURATION.matcher(value);
    if (!matcher.matches()) {
      throw createValueError(name, value, "expected milliseconds, or a duration such as 30s");
    }
    long unitMillis =
        requireNonNull(MILLIS_BY_UNIT.get(requireNonNullElse(matcher.group(2), "ms")));
    BigDecimal millis = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unitMillis));
    if (millis.compareTo(BigDecimal.valueOf(Integer.MAX_VALUE)) > 0) {
      throw createValueError(name, value, "expected at most " + Integer.MAX_VALUE + " ms");
    }
    return millis.setScale(0, RoundingMode.HALF_EVEN).longValueExact();
  }

  /** Uses the largest unit that gives an integer, as PostgreSQL does. */
  private static String formatMillis(long millis) {
    return MILLIS_BY_UNIT.entrySet().stream()
        .filter(unit -> millis > 0 && millis % unit.getValue() == 0)
        .map(unit -> millis / unit.getValue() + unit.getKey())
        .findFirst()
        .orElse("0");
  }

  private static OptionalLong parseOptionalCount(String name, @Nullable String value) {
    return value == null ? OptionalLong.empty() : OptionalLong.of(parseCount(name, value));
  }

  private static String format(OptionalLong value) {
    return value.isPresent() ? Long.toString(value.getAsLong()) : "";
  }

  private static SqlException createValueError(String name, String value, String reason) {
    return SqlState.INVALID_PARAMETER_VALUE.createError(
        "%s=%s is invalid: %s".formatted(name, ValueText.quote(value), reason));
  }
}
