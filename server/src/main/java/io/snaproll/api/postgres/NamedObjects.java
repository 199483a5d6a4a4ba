package io.snaproll.api.postgres;

import io.snaproll.schema.ValueText;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.ResultColumn;
import io.snaproll.sql.Session;
import io.snaproll.sql.error.SqlState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The prepared statements and portals of one connection, within limits. Owned by its event loop.
 */
final class NamedObjects implements Session.Listener {
  private static final int MAX_STATEMENT_COUNT = 1_024;
  private static final int MAX_PORTAL_COUNT = 64;

  /** For the statements, and again for the portals. */
  private static final int MAX_MESSAGE_BYTES = 1 << 20;

  /**
   * The content of a Parse message, and its plan.
   *
   * @param prepared null if the text has no statement
   * @param byteCount its share of the limit
   */
  record Statement(
      String text, List<ParameterType> declaredTypes, @Nullable Prepared prepared, int byteCount) {

    List<ParameterType> getParameterTypes() {
      return prepared == null ? declaredTypes : prepared.parameterTypes();
    }

    List<ResultColumn> getColumns() {
      return prepared == null ? List.of() : prepared.columns();
    }
  }

  /** {@code portal} is null if the text has no statement. */
  private record PortalEntry(@Nullable Portal portal, int byteCount) {}

  private final Map<String, Statement> statementsByName = new HashMap<>();
  private final Map<String, PortalEntry> portalsByName = new HashMap<>(2);
  private int statementByteCount;
  private int portalByteCount;

  int getByteCount() {
    return statementByteCount + portalByteCount;
  }

  /** The unnamed statement is replaced. */
  void addStatement(String name, Statement statement) {
    if (name.isEmpty()) {
      closeStatement(name);
    } else if (statementsByName.containsKey(name)) {
      throw SqlState.DUPLICATE_STATEMENT.createError(
          "prepared statement " + ValueText.quote(name) + " exists");
    }
    checkLimits(
        "prepared statements",
        statementsByName.size(),
        MAX_STATEMENT_COUNT,
        statementByteCount + statement.byteCount());
    statementsByName.put(name, statement);
    statementByteCount += statement.byteCount();
  }

  Statement getStatement(String name) {
    Statement statement = statementsByName.get(name);
    if (statement == null) {
      throw SqlState.INVALID_STATEMENT_NAME.createError(
          "prepared statement " + ValueText.quote(name) + " does not exist");
    }
    return statement;
  }

  void closeStatement(String name) {
    Statement statement = statementsByName.remove(name);
    statementByteCount -= statement == null ? 0 : statement.byteCount();
  }

  /** The unnamed portal is replaced. */
  void addPortal(String name, @Nullable Portal portal, int byteCount) {
    if (name.isEmpty()) {
      closePortal(name);
    } else if (portalsByName.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError("portal " + ValueText.quote(name) + " exists");
    }
    checkLimits("portals", portalsByName.size(), MAX_PORTAL_COUNT, portalByteCount + byteCount);
    portalsByName.put(name, new PortalEntry(portal, byteCount));
    portalByteCount += byteCount;
  }

  /** Returns null if the portal's text has no statement. */
  @Nullable Portal getPortal(String name) {
    PortalEntry entry = portalsByName.get(name);
    if (entry == null) {
      throw SqlState.INVALID_CURSOR_NAME.createError(
          "portal " + ValueText.quote(name) + " does not exist");
    }
    return entry.portal();
  }

  void closePortal(String name) {
    PortalEntry entry = portalsByName.remove(name);
    if (entry != null) {
      release(entry);
    }
  }

  @Override
  public void deallocate(@Nullable String name) {
    if (name == null) {
      statementsByName.clear();
      statementByteCount = 0;
    } else {
      statementByteCount -= getStatement(name).byteCount();
      statementsByName.remove(name);
    }
  }

  @Override
  public void handleTransactionEnd() {
    portalsByName.forEach((_, entry) -> release(entry));
    portalsByName.clear();
  }

  private void release(PortalEntry entry) {
    portalByteCount -= entry.byteCount();
    if (entry.portal() != null) {
      entry.portal().close();
    }
  }

  private static void checkLimits(String kind, int count, int maxCount, int byteCount) {
    if (count >= maxCount || byteCount > MAX_MESSAGE_BYTES) {
      throw SqlState.PROGRAM_LIMIT_EXCEEDED.createError(
          "a connection can have %d %s of %d bytes in all; close some"
              .formatted(maxCount, kind, MAX_MESSAGE_BYTES));
    }
  }
}
