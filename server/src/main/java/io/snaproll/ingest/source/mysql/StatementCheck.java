package io.snaproll.ingest.source.mysql;

import com.google.common.base.Ascii;
import io.snaproll.ingest.source.CopyRequiredException;
import io.snaproll.ingest.source.SourceStoppedException;
import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.Column;
import io.snaproll.schema.DroppedPartitionPolicy;
import io.snaproll.schema.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a logged statement may have changed a mapped table without row events. It lists
 * what is harmless and what a new copy repairs, so anything unknown stops the source. Messages
 * quote only keywords and names, because a statement may hold the values of rows.
 */
final class StatementCheck {
  private static final Set<String> HARMLESS_VERBS =
      Set.of("ANALYZE", "FLUSH", "GRANT", "REPAIR", "REVOKE");

  /** The words after ALTER or DROP that begin an object without rows of its own. */
  private static final Set<String> ROWLESS_OBJECTS =
      splitWords(
          "ALGORITHM DEFINER EVENT FUNCTION INSTANCE JSON LIBRARY PROCEDURE RESOURCE ROLE SERVER"
              + " SPATIAL SQL TABLESPACE TEMPORARY TRIGGER UNDO USER VIEW");

  private static final Set<String> INDEX_KEYWORDS =
      splitWords("CHECK CONSTRAINT FOREIGN FULLTEXT INDEX KEY SPATIAL UNIQUE");

  /** The first words of the clauses of ALTER TABLE that set options or defaults. */
  private static final Set<String> OPTION_KEYWORDS =
      splitWords(
          "ALGORITHM ALTER AUTO_INCREMENT AVG_ROW_LENGTH CHARACTER CHARSET COLLATE COMMENT"
              + " COMPRESSION DEFAULT DISABLE ENABLE ENCRYPTION ENGINE FORCE KEY_BLOCK_SIZE LOCK"
              + " MAX_ROWS MIN_ROWS PARTITION REMOVE ROW_FORMAT STATS_AUTO_RECALC STATS_PERSISTENT"
              + " STATS_SAMPLE_PAGES TABLESPACE WITH WITHOUT");

  private static final Set<String> HARMLESS_PARTITION_VERBS =
      splitWords("ADD ANALYZE CHECK COALESCE OPTIMIZE REBUILD");

  /** The words with which an added column may have values other than NULL in existing rows. */
  private static final Set<String> FILLING_KEYWORDS =
      splitWords("AS AUTO_INCREMENT NOT SERIAL TIMESTAMP");

  private final MappedTables tables;
  private final DroppedPartitionPolicy partitionPolicy;
  private final List<Integer> rebuildSensitiveTableIds;
  private final String defaultDatabase;
  private final Tokens statement;
  private boolean addsCascade;

  /** A cause to stop in a later clause takes precedence, so this is thrown at the end. */
  private @Nullable String copyReason;

  StatementCheck(
      MappedTables tables,
      DroppedPartitionPolicy partitionPolicy,
      List<Integer> rebuildSensitiveTableIds,
      String defaultDatabase,
      Tokens statement) {
    this.tables = tables;
    this.partitionPolicy = partitionPolicy;
    this.rebuildSensitiveTableIds = rebuildSensitiveTableIds;
    this.defaultDatabase = defaultDatabase;
    this.statement = statement;
  }

  /** Throws unless the rows of all mapped tables are as they were. */
  void checkStatement() {
    String verb = statement.readKeyword();
    boolean isKnown =
        switch (verb) {
          case "ALTER" -> checkAlter();
          case "CREATE" -> checkCreate();
          case "DROP" -> checkDrop();
          case "OPTIMIZE" -> checkOptimize();
          case "RENAME" ->
              acceptTableKeyword() ? checkTableList("RENAME TABLE") : statement.accept("USER");
          case "SET" -> statement.accept("PASSWORD") || statement.accept("DEFAULT", "ROLE");
          case "TRUNCATE" -> {
            statement.accept("TABLE");
            yield checkTableList("TRUNCATE");
          }
          default -> HARMLESS_VERBS.contains(verb);
        };
    if (!isKnown) {
      throw new SourceStoppedException(
          ("the binlog has a %s statement without row events, which may change a mapped table"
                  + " directly or through a view, trigger or function; every session needs"
                  + " binlog_format=ROW")
              .formatted(Ascii.truncate(verb, 20, "...")));
    }
    if (copyReason != null) {
      throw new CopyRequiredException(copyReason);
    }
  }

  /** Returns whether the statement gave a mapped table a foreign key that changes its rows. */
  boolean addsCascade() {
    return addsCascade;
  }

  private boolean checkCreate() {
    if (INDEX_KEYWORDS.contains(statement.peekKeyword(0)) && statement.skipPast("ON")) {
      checkRebuild(readTable());
      return true;
    }
    return !isCreateTableWithQuery();
  }

  private boolean checkOptimize() {
    boolean namesTables = acceptTableKeyword();
    do {
      checkRebuild(readTable());
    } while (statement.accept(","));
    return namesTables;
  }

  /**
   * The binlog does not show the algorithm that the server chose, unless the statement names it.
   */
  private void checkRebuild(@Nullable TableMapping table) {
    if (table == null || !rebuildSensitiveTableIds.contains(table.table().id())) {
      return;
    }
    String algorithm = "";
    for (Tokens options = statement.copyRest(); options.skipPast("ALGORITHM"); ) {
      options.accept("=");
      algorithm = options.readKeyword();
    }
    if (!algorithm.equals("INSTANT") && !algorithm.equals("INPLACE")) {
      copyReason =
          "DDL without ALGORITHM=INSTANT or INPLACE may have recomputed the generated columns or"
              + " dates of "
              + table;
    }
  }

  private boolean isCreateTableWithQuery() {
    statement.accept("TEMPORARY");
    return statement.accept("TABLE")
        && (statement.contains("SELECT")
            || statement.contains("TABLE")
            || statement.contains("VALUES", "ROW"));
  }

  private boolean checkDrop() {
    if (statement.accept("DATABASE") || statement.accept("SCHEMA")) {
      statement.accept("IF", "EXISTS");
      String database = statement.readName();
      if (tables.containsDatabase(database)) {
        throw createError("DROP DATABASE", database);
      }
      return true;
    }
    if (statement.accept("INDEX")) {
      boolean isPrimary = Ascii.equalsIgnoreCase(statement.readName(), "PRIMARY");
      if (!statement.accept("ON")) {
        return false;
      }
      if (isPrimary) {
        requireUnmapped("DROP PRIMARY KEY");
      } else {
        checkRebuild(readTable());
      }
      return true;
    }
    return acceptTableKeyword()
        ? checkTableList("DROP TABLE")
        : ROWLESS_OBJECTS.contains(statement.readKeyword());
  }

  private boolean acceptTableKeyword() {
    return statement.accept("TABLE") || statement.accept("TABLES");
  }

  private boolean checkTableList(String operation) {
    statement.accept("IF", "EXISTS");
    do {
      requireUnmapped(operation);
    } while (statement.accept(",") || statement.accept("TO"));
    return true;
  }

  private boolean checkAlter() {
    if (!statement.accept("TABLE")) {
      String object = statement.readKeyword();
      return object.equals("DATABASE")
          || object.equals("SCHEMA")
          || ROWLESS_OBJECTS.contains(object);
    }
    TableMapping table = readTable();
    if (table == null) {
      if (statement.skipPast("WITH", "TABLE")) {
        requireUnmapped("EXCHANGE PARTITION");
      }
      return true;
    }
    addsCascade =
        statement.contains("REFERENCES")
            && (statement.contains("CASCADE")
                || statement.contains("DELETE", "SET")
                || statement.contains("UPDATE", "SET"));
    checkRebuild(table);
    while (statement.hasNext()) {
      if (statement.peekKeyword(1).equals("PARTITION") && !statement.peekKeyword(2).equals("BY")) {
        // Such a clause is the last, and has commas of its own.
        checkPartitionClause(table);
        break;
      }
      if (checkClause(table, statement.readListItem())) {
        copyReason = "ALTER TABLE added or converted a mapped column of " + table;
      }
    }
    return true;
  }

  private void checkPartitionClause(TableMapping table) {
    String verb = statement.readKeyword();
    if (verb.equals("DROP")) {
      switch (partitionPolicy) {
        case KEEP -> {}
        case RESYNC -> throw new CopyRequiredException("a partition of " + table + " was dropped");
        case STOP ->
            throw new SourceStoppedException(
                ("DROP PARTITION removed rows of %s without row events; to continue after it,"
                        + " declare the source with dropped_partitions = 'keep' or 'resync'")
                    .formatted(table));
      }
    } else if (!HARMLESS_PARTITION_VERBS.contains(verb)
        // New ranges cover the old ones, but new lists silently delete the rows that they omit.
        && !(verb.equals("REORGANIZE") && statement.contains("VALUES", "LESS", "THAN"))) {
      throw createError(verb + " PARTITION", table.toString());
    }
  }

  /** Returns whether the clause may have filled or converted the values of a mapped column. */
  private boolean checkClause(TableMapping table, Tokens clause) {
    boolean hasOtherEngine = hasOtherEngine(clause);
    String verb = clause.readKeyword();
    String operation = "ALTER TABLE ... " + verb;
    if (OPTION_KEYWORDS.contains(verb) && !hasOtherEngine) {
      return false;
    }
    boolean namesColumn = clause.accept("COLUMN");
    if (clause.contains("PRIMARY") || (verb.equals("DROP") && dropsPrimaryIndex(clause))) {
      throw createError(operation + " PRIMARY KEY", table.toString());
    }
    if (!namesColumn && INDEX_KEYWORDS.contains(clause.peekKeyword(0))) {
      return false;
    }
    switch (verb) {
      case "ADD" -> {
        return addsFilledColumn(table, clause);
      }
      case "DROP" -> requireUnmappedColumn(table, clause, operation);
      case "CONVERT" -> {
        return true;
      }
      case "MODIFY" -> {
        return isMappedColumn(table, clause.readName());
      }
      case "CHANGE" -> {
        Tokens names = clause.copyRest();
        String oldName = names.readName();
        if (oldName.equalsIgnoreCase(names.readName())) {
          return isMappedColumn(table, oldName);
        }
        requireUnmappedColumn(table, clause, operation);
        requireUnmappedColumn(table, clause, operation);
      }
      case "RENAME" -> {
        if (!namesColumn) {
          throw createError(operation, table.toString());
        }
        requireUnmappedColumn(table, clause, operation);
        clause.accept("TO");
        requireUnmappedColumn(table, clause, operation);
      }
      default ->
          throw createError(
              hasOtherEngine ? "ALTER TABLE ... ENGINE" : operation, table.toString());
    }
    return false;
  }

  private static boolean hasOtherEngine(Tokens clause) {
    Tokens options = clause.copyRest();
    if (!OPTION_KEYWORDS.contains(clause.peekKeyword(0)) || clause.peekKeyword(0).equals("ALTER")) {
      return false;
    }
    while (options.skipPast("ENGINE")) {
      options.accept("=");
      if (!Ascii.equalsIgnoreCase(options.readName(), "InnoDB")) {
        return true;
      }
    }
    return false;
  }

  private static boolean dropsPrimaryIndex(Tokens clause) {
    Tokens rest = clause.copyRest();
    return INDEX_KEYWORDS.contains(rest.readKeyword())
        && Ascii.equalsIgnoreCase(rest.readName(), "PRIMARY");
  }

  private static boolean addsFilledColumn(TableMapping table, Tokens clause) {
    clause.accept("(");
    boolean isFilled = false;
    while (clause.hasNext()) {
      Tokens column = clause.readListItem();
      Column lakeColumn = findLakeColumn(table, column.readName());
      if (lakeColumn != null) {
        // Only a copy records that a date in a VARCHAR makes the table sensitive to rebuilds.
        boolean isDateText =
            lakeColumn.type().isVarchar() && column.peekKeyword(0).startsWith("DATE");
        isFilled |= isDateText || column.containsAny(FILLING_KEYWORDS) || hasDefaultValue(column);
      }
    }
    return isFilled;
  }

  private static boolean hasDefaultValue(Tokens column) {
    while (column.skipPast("DEFAULT")) {
      if (!column.accept("NULL")) {
        return true;
      }
    }
    return false;
  }

  private static void requireUnmappedColumn(TableMapping table, Tokens clause, String operation) {
    String name = clause.readName();
    if (isMappedColumn(table, name)) {
      throw createError(operation + " " + name, table.toString());
    }
  }

  private static boolean isMappedColumn(TableMapping mapping, String name) {
    return findLakeColumn(mapping, name) != null;
  }

  private static @Nullable Column findLakeColumn(TableMapping mapping, String name) {
    Table table = mapping.table();
    return IntStream.range(0, table.columns().size())
        .filter(index -> index != table.versionColumnIndex())
        .mapToObj(table.columns()::get)
        .filter(column -> column.name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(null);
  }

  private void requireUnmapped(String operation) {
    TableMapping table = readTable();
    if (table != null) {
      throw createError(operation, table.toString());
    }
  }

  private @Nullable TableMapping readTable() {
    String name = statement.readName();
    return statement.accept(".")
        ? tables.findTable(name, statement.readName())
        : tables.findTable(defaultDatabase, name);
  }

  private static SourceStoppedException createError(String operation, String target) {
    return new SourceStoppedException(
        "%s may have changed %s without row events".formatted(operation, target));
  }

  private static Set<String> splitWords(String words) {
    return Set.of(words.split(" ", -1));
  }
}
