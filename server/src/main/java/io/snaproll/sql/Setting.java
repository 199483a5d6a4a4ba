package io.snaproll.sql;

import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.base.Ascii;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The table of settings that the start-up message, SET, set_config, SHOW and RESET share. A setting
 * is followed, or cannot change a result, or admits only the value that the node implements. Any
 * other name is refused, unless it is one of the {@link InertSettings}.
 */
enum Setting {
  // Followed.
  SNAPSHOT("snaproll.snapshot", "", SettingSyntax.COUNT),
  TAG("snaproll.tag", "", SettingSyntax.TEXT),
  MIN_SNAPSHOT("snaproll.min_snapshot", "0", SettingSyntax.COUNT),
  MAX_STALENESS("snaproll.max_staleness_ms", "", SettingSyntax.COUNT),
  STATEMENT_TIMEOUT("statement_timeout", "0", SettingSyntax.DURATION),
  TIME_ZONE("TimeZone", "UTC", SettingSyntax.TEXT, Recipient.CLIENT, Recipient.ENGINE),
  /** The style sql_standard would change how a tile must read the sign of an interval. */
  INTERVAL_STYLE(
      "IntervalStyle",
      "postgres",
      SettingSyntax.createChoice("postgres", "postgres_verbose", "iso_8601"),
      Recipient.CLIENT,
      Recipient.ENGINE),
  BYTEA_OUTPUT(
      "bytea_output", "hex", SettingSyntax.createChoice("hex", "escape"), Recipient.ENGINE),
  /** Only the engine has floating-point numbers. */
  EXTRA_FLOAT_DIGITS(
      "extra_float_digits",
      "1",
      SettingSyntax.createPattern("-(1[0-5]|\\d)|[0-3]", "-15 to 3"),
      Recipient.ENGINE),
  /** Lasts for one transaction, and is otherwise {@link #DEFAULT_READ_ONLY}. */
  READ_ONLY("transaction_read_only", "off", SettingSyntax.BOOLEAN),
  DEFAULT_READ_ONLY(
      "default_transaction_read_only", "off", SettingSyntax.BOOLEAN, Recipient.CLIENT),
  APPLICATION_NAME("application_name", "", SettingSyntax.TEXT, Recipient.CLIENT, Recipient.ENGINE),

  // No value changes a result: a session takes no locks.
  CLIENT_MIN_MESSAGES(
      "client_min_messages",
      "notice",
      SettingSyntax.createChoice(
          "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice",
          "warning", "error")),
  LOCK_TIMEOUT("lock_timeout", "0", SettingSyntax.DURATION),
  IDLE_IN_TRANSACTION_TIMEOUT("idle_in_transaction_session_timeout", "0", SettingSyntax.DURATION),
  IDLE_SESSION_TIMEOUT("idle_session_timeout", "0", SettingSyntax.DURATION),
  JIT("jit", "off", SettingSyntax.BOOLEAN),
  /** The views are found whatever it lists, and PostgreSQL skips a schema that does not exist. */
  SEARCH_PATH(
      "search_path",
      Catalog.VIEW_SCHEMA,
      SettingSyntax.createPattern(
          "(?!.*(information_schema|pg_(?!catalog|temp)))[^\\x00]*",
          "no system schema but pg_catalog"),
      Recipient.CLIENT),

  // A transaction reads one snapshot, and its events conflict with no others.
  ISOLATION("transaction_isolation", "repeatable read", Patterns.ISOLATION_LEVEL),
  DEFAULT_ISOLATION("default_transaction_isolation", "repeatable read", Patterns.ISOLATION_LEVEL),

  // One value, in several spellings. With SQL_ASCII, PostgreSQL also sends its own encoding.
  CLIENT_ENCODING("client_encoding", "UTF8", "'?(utf[-_]?8|unicode|sql_ascii)'?", Recipient.CLIENT),
  DATE_STYLE("DateStyle", "ISO, MDY", "(iso|mdy|us)(, *(iso|mdy|us))?", Recipient.CLIENT),
  STANDARD_STRINGS("standard_conforming_strings", "on", "on|true|yes|1", Recipient.CLIENT),
  BACKSLASH_QUOTE("backslash_quote", "safe_encoding", "safe_encoding|on"),
  ARRAY_NULLS("array_nulls", "on", "on|true|yes|1"),
  TRANSFORM_NULL_EQUALS("transform_null_equals", "off", "off|false|no|0"),
  QUOTE_ALL_IDENTIFIERS("quote_all_identifiers", "off", "off|false|no|0"),
  XML_OPTION("xmloption", "content", "content"),
  MESSAGE_LOCALE("lc_messages", "C", ".*"),
  MONETARY_LOCALE("lc_monetary", "C", "c|posix"),
  NUMERIC_LOCALE("lc_numeric", "C", "c|posix"),
  TIME_LOCALE("lc_time", "C", "c|posix"),
  TRANSACTION_TIMEOUT("transaction_timeout", "0", "0"),
  ROLE("role", "none", "none"),
  REPLICATION("replication", "off", "off|false|no|0"),

  // Facts of the server or of the session.
  SNAPSHOT_ID(Session.SNAPSHOT_ID, "", SettingSyntax.READ_ONLY),
  SESSION_AUTHORIZATION("session_authorization", "", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  SERVER_VERSION("server_version", "18.0 (snaproll)", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  SERVER_VERSION_NUMBER("server_version_num", "180000", SettingSyntax.READ_ONLY),
  SERVER_ENCODING("server_encoding", "UTF8", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  INTEGER_DATETIMES("integer_datetimes", "on", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  IN_HOT_STANDBY("in_hot_standby", "off", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  IS_SUPERUSER("is_superuser", "off", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  SCRAM_ITERATIONS("scram_iterations", "4096", SettingSyntax.READ_ONLY, Recipient.CLIENT),
  MAX_IDENTIFIER_LENGTH("max_identifier_length", "63", SettingSyntax.READ_ONLY);

  /** Who is sent the value: the client by ParameterStatus, or the engine before a statement. */
  enum Recipient {
    CLIENT,
    ENGINE
  }

  private static final class Patterns {
    static final String ISOLATION_LEVEL = "serializable|repeatable read|read (un)?committed";
  }

  private static final int MAX_VALUE_LENGTH = 256;
  private static final Map<String, Setting> SETTINGS_BY_LOWER_CASE_NAME =
      Stream.of(values())
          .collect(
              toUnmodifiableMap(setting -> Ascii.toLowerCase(setting.sqlName), setting -> setting));

  final String sqlName;
  final String defaultValue;

  @SuppressWarnings("ImmutableEnumChecker") // A syntax has no state.
  private final SettingSyntax syntax;

  private final boolean isReported;
  private final boolean isForwarded;

  Setting(String sqlName, String defaultValue, SettingSyntax syntax, Recipient... recipients) {
    this.sqlName = sqlName;
    this.defaultValue = defaultValue;
    this.syntax = syntax;
    isReported = List.of(recipients).contains(Recipient.CLIENT);
    isForwarded = List.of(recipients).contains(Recipient.ENGINE);
  }

  /** Creates a setting that always has {@code value}, and accepts what matches {@code pattern}. */
  Setting(String sqlName, String value, String pattern, Recipient... recipients) {
    this(sqlName, value, SettingSyntax.createConstant(value, pattern), recipients);
  }

  static @Nullable Setting findByName(String name) {
    return SETTINGS_BY_LOWER_CASE_NAME.get(Ascii.toLowerCase(name));
  }

  static Setting getByName(String name) {
    Setting setting = findByName(name);
    if (setting == null) {
      throw SqlException.unsupported("setting " + name);
    }
    return setting;
  }

  boolean isReported() {
    return isReported;
  }

  boolean isForwarded() {
    return isForwarded;
  }

  /** Returns {@code value} as SHOW prints it, or throws its refusal. */
  String normalizeValue(String value) {
    return normalizeValue(sqlName, syntax, value);
  }

  static String normalizeValue(String sqlName, SettingSyntax syntax, String value) {
    try {
      if (value.length() > MAX_VALUE_LENGTH) {
        throw new IllegalArgumentException("expected at most " + MAX_VALUE_LENGTH + " characters");
      }
      return syntax.normalizeValue(value);
    } catch (IllegalArgumentException e) {
      throw SqlState.INVALID_PARAMETER_VALUE.createError(
          "%s=%s is invalid: %s".formatted(sqlName, ValueText.quote(value), e.getMessage()));
    }
  }

  /** Returns the statement that gives an engine's session this value. */
  String formatAssignment(String value) {
    return "SET %s = '%s';".formatted(sqlName, value.replace("'", "''"));
  }
}
