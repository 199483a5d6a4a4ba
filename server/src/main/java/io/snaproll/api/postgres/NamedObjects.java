package io.snaproll.api.postgres;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.ValueText;
import io.snaproll.sql.ParameterType;
import io.snaproll.sql.Prepared;
import io.snaproll.sql.ResultColumn;
import io.snaproll.sql.Session;
import io.snaproll.sql.SqlMemory;
import io.snaproll.sql.error.SqlState;
import io.snaproll.sql.value.SessionZone;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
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
   * The content of a Parse message, and its description. The node's cache owns the plan, which can
   * be a hundred times as large as the text, so it may have to be made again.
   *
   * @param zone the session's at Parse
   * @param prepared null if the text has no statement
   * @param byteCount its share of the limit
   */
  record Statement(
      String text,
      List<ParameterType> declaredTypes,
      SessionZone zone,
      @Nullable WeakReference<Prepared> prepared,
      List<ParameterType> parameterTypes,
      List<ResultColumn> columns,
      @Nullable String fetchedCursorName,
      int byteCount) {

    static Statement create(
        String text,
        List<ParameterType> types,
        SessionZone zone,
        @Nullable Prepared prepared,
        int messageByteCount) {
      if (prepared == null) {
        return new Statement(text, types, zone, null, types, List.of(), null, messageByteCount);
      }
      return new Statement(
          text,
          types,
          zone,
          new WeakReference<>(prepared),
          prepared.parameterTypes(),
          prepared.columns(),
          prepared.findFetchedCursorName(),
          messageByteCount + prepared.columns().size() + prepared.parameterTypes().size());
    }

    Statement withPlan(Prepared current) {
      return new Statement(
          text,
          declaredTypes,
          zone,
          new WeakReference<>(current),
          parameterTypes,
          columns,
          fetchedCursorName,
          byteCount);
    }

    /** The message has the name and the text. */
    long estimateSizeBytes() {
      return SqlMemory.estimateDescriptionBytes(
          byteCount, columns.size(), declaredTypes.size() + parameterTypes.size());
    }
  }

  /** {@code portal} is null if the text has no statement. */
  private record PortalEntry(@Nullable Portal portal, int byteCount, long sizeBytes) {}

  private final Map<String, Statement> statementsByName = new HashMap<>();
  private final Map<String, PortalEntry> portalsByName = new HashMap<>(2);
  private final WorkLimits portalMemory;
  private int statementByteCount;
  private long statementSizeBytes;
  private int portalByteCount;

  /** Each portal reserves its plan and its parameters from {@code portalMemory}. */
  NamedObjects(WorkLimits portalMemory) {
    this.portalMemory = portalMemory;
  }

  /** Returns an upper bound of the heap that the prepared statements take. */
  long getStatementSizeBytes() {
    return statementSizeBytes;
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
    statementSizeBytes += statement.estimateSizeBytes();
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
    if (statement != null) {
      statementByteCount -= statement.byteCount();
      statementSizeBytes -= statement.estimateSizeBytes();
    }
  }

  /** The unnamed portal is replaced. {@code factory} runs once {@code sizeBytes} are reserved. */
  void addPortal(String name, int byteCount, long sizeBytes, Supplier<@Nullable Portal> factory) {
    if (name.isEmpty()) {
      closePortal(name);
    } else if (portalsByName.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError("portal " + ValueText.quote(name) + " exists");
    }
    checkLimits("portals", portalsByName.size(), MAX_PORTAL_COUNT, portalByteCount + byteCount);
    portalMemory.reserve(sizeBytes);
    try {
      portalsByName.put(name, new PortalEntry(factory.get(), byteCount, sizeBytes));
    } catch (RuntimeException e) {
      portalMemory.release(sizeBytes);
      throw e;
    }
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

  boolean hasPortal(String name) {
    return portalsByName.containsKey(name);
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
      statementSizeBytes = 0;
    } else {
      var _ = getStatement(name);
      closeStatement(name);
    }
  }

  @Override
  public void handleTransactionEnd() {
    portalsByName.forEach((_, entry) -> release(entry));
    portalsByName.clear();
  }

  private void release(PortalEntry entry) {
    portalByteCount -= entry.byteCount();
    portalMemory.release(entry.sizeBytes());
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
