package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceStoppedException;
import java.io.IOException;
import java.text.Collator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Refuses a server on which a stored function or a trigger can make the binlog differ from the
 * tables. If a statement fails after one has created or dropped a temporary table, MySQL undoes its
 * rows but logs them exactly like committed ones. If it fails after a ROLLBACK TO SAVEPOINT, MySQL
 * keeps some of its rows and logs none. Any statement can call any function, so the programs of all
 * databases count. A procedure counts only through such a caller, since otherwise each of its
 * statements is rolled back by itself.
 */
final class StoredPrograms {
  /** A trigger's definition is visible with TRIGGER, and a routine's with SHOW_ROUTINE. */
  private static final String PROGRAMS_SQL =
      """
      SELECT LOWER(routine_type), routine_schema, routine_name, routine_definition
      FROM information_schema.routines WHERE routine_definition REGEXP '(?i)TEMPORARY|ROLLBACK|CALL'\
      """;

  private static final String TRIGGERS_SQL =
      """
      SELECT 'trigger', trigger_schema, trigger_name, action_statement
      FROM information_schema.triggers WHERE action_statement REGEXP '(?i)TEMPORARY|ROLLBACK|CALL'\
      """;

  /** The catalog's text has lost the escapes of its literals, so it cannot be tokenized. */
  private static final String SEPARATOR = "(?:[\\s\\h]|/\\*.*?\\*/|(?:--|#)[^\\n]*+)*+";

  private static final String NAME = "(`(?:[^`]|``)++`|\"(?:[^\"]|\"\")++\"|[\\w$\\P{ASCII}]++)";
  private static final Pattern TEMPORARY_PATTERN =
      Pattern.compile("(?is)TEMPORARY" + SEPARATOR + "TABLE");

  /** A whole statement, since the words alone are common in messages. */
  private static final Pattern ROLLBACK_PATTERN =
      Pattern.compile(
          "(?is)\\bROLLBACK\\b%1$s(?:WORK\\b%1$s)?TO\\b%1$s(?:SAVEPOINT\\b%1$s)?%2$s%1$s(?:;|\\*/|$)"
              .formatted(SEPARATOR, NAME));

  private static final Pattern CALL_PATTERN =
      Pattern.compile("(?is)\\bCALL\\b(?=%1$s(?:%2$s%1$s\\.%1$s)?%2$s)".formatted(SEPARATOR, NAME));
  private static final Set<String> CALLER_KEYWORDS = Set.of("FUNCTION", "TRIGGER");

  private record Program(String kind, String database, String name, String body) {
    boolean isProcedure() {
      return kind.equals("procedure");
    }

    /** MySQL compares the names of routines without case and accents. */
    boolean callsProcedure(String procedureName) {
      Collator collator = Collator.getInstance(Locale.ROOT);
      collator.setStrength(Collator.PRIMARY);
      return CALL_PATTERN
          .matcher(body)
          .results()
          .anyMatch(
              call -> collator.equals(removeQuotes(call.group(2)), removeQuotes(procedureName)));
    }
  }

  private StoredPrograms() {}

  /** Returns whether a function or a trigger calls a procedure. */
  static boolean checkPrograms(Session session) throws IOException {
    requirePrivileges(session);
    List<Program> programs = new ArrayList<>();
    for (String sql : List.of(PROGRAMS_SQL, TRIGGERS_SQL)) {
      for (List<String> row : session.connection().queryRows(sql)) {
        programs.add(new Program(row.get(0), row.get(1), row.get(2), row.get(3)));
      }
    }
    requireNoCaller(
        programs,
        TEMPORARY_PATTERN,
        "can create or drop a temporary table, after which MySQL logs the rows of a failed"
            + " statement as committed; use a common table expression there");
    requireNoCaller(
        programs,
        ROLLBACK_PATTERN,
        "can run ROLLBACK TO SAVEPOINT, after which MySQL keeps rows of a failed statement without"
            + " logging them; test the condition before the write there");
    return programs.stream()
        .anyMatch(program -> !program.isProcedure() && CALL_PATTERN.matcher(program.body()).find());
  }

  /** Throws if a function or a trigger has {@code statement}, itself or through procedures. */
  private static void requireNoCaller(List<Program> programs, Pattern statement, String reason) {
    List<Program> unvisited = new ArrayList<>(programs);
    Deque<Program> unsafePrograms = new ArrayDeque<>();
    programs.stream()
        .filter(program -> statement.matcher(program.body()).find())
        .forEach(unsafePrograms::add);
    while (!unsafePrograms.isEmpty()) {
      Program unsafe = unsafePrograms.remove();
      if (!unsafe.isProcedure()) {
        throw new SourceStoppedException(
            "%s %s.%s %s, or use a procedure that no function or trigger calls"
                .formatted(unsafe.kind(), unsafe.database(), unsafe.name(), reason));
      }
      if (unvisited.remove(unsafe)) {
        unvisited.stream()
            .filter(program -> program.callsProcedure(unsafe.name()))
            .forEach(unsafePrograms::add);
      }
    }
  }

  /** Starts a copy, which checks all programs, if a logged statement may define an unsafe one. */
  static void checkDefinition(Tokens statement, boolean callsProcedures) {
    if (statement.peekKeyword(0).equals("CREATE")
        && (statement.contains("TEMPORARY", "TABLE")
            || statement.contains("TEMPORARY", "TABLES")
            || statement.contains("ROLLBACK", "TO")
            || statement.contains("ROLLBACK", "WORK", "TO")
            || statement.contains("CALL"))
        && (statement.containsAny(CALLER_KEYWORDS)
            || (callsProcedures && statement.contains("PROCEDURE")))) {
      throw new CopyRequiredException(
          "a new stored program may use a temporary table or a savepoint");
    }
  }

  /** Without them the catalog omits programs silently. SHOW GRANTS includes the active roles. */
  private static void requirePrivileges(Session session) throws IOException {
    List<String> grants =
        session.connection().queryRows("SHOW GRANTS").stream().map(List::getFirst).toList();
    if (!hasGlobalPrivilege(grants, "TRIGGER")
        || !(hasGlobalPrivilege(grants, "SHOW_ROUTINE") || hasGlobalPrivilege(grants, "SELECT"))) {
      throw session.catalog().createPrivilegeError("SHOW_ROUTINE, TRIGGER ON *.*", null);
    }
  }

  /** Managed servers revoke their own two databases from every user. */
  private static boolean hasGlobalPrivilege(List<String> grants, String privilege) {
    String list = "[A-Z_, ]*\\b(%s|ALL PRIVILEGES)\\b[A-Z_, ]*".formatted(privilege);
    return grants.stream().anyMatch(grant -> grant.matches("GRANT " + list + " ON \\*\\.\\* .*"))
        && grants.stream()
            .noneMatch(grant -> grant.matches("REVOKE " + list + " ON (?!`(mysql|sys)`).*"));
  }

  private static String removeQuotes(String name) {
    return name.replace("`", "").replace("\"", "");
  }
}
