package io.snaproll.schema;

import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.Token;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Bounds the stack, time and memory that new DDL costs every node and DuckDB. It counts tokens
 * without recursion, before anything parses them, so the same DDL always gets the same answer.
 * Stored DDL is never checked again, so a release may change a limit.
 */
public final class DdlLimits {
  static final int MAX_SCRIPT_LENGTH = 1 << 20;
  static final int MAX_STATEMENT_COUNT = 1_000;
  static final int MAX_STATEMENT_LENGTH = 1 << 18;
  static final int MAX_CONNECTIVE_COUNT = 2_000;
  static final int MAX_DEPTH = 200;
  static final int MAX_OPERATION_COUNT = 200_000;

  /** Of a view, with those of its subqueries and of the views that it reads, for each use. */
  private static final int MAX_TABLE_USE_COUNT = 32;

  private static final int MAX_RELATION_COUNT = 500;

  /** That of PostgreSQL. */
  private static final int MAX_OUTPUT_COUNT = 1_664;

  /** The operand is evaluated twice, but DuckDB takes minutes to plan 15 nested BETWEENs. */
  private static final int REPEAT_WEIGHT = 8;

  /** A shard of a view takes some kilobytes of heap that no eviction frees. */
  private static final int MAX_VIEW_SHARD_COUNT = 1 << 16;

  /** Every node compiles the current views, at up to about 150 bytes of heap for a token. */
  private static final int MAX_VIEW_TOKEN_COUNT = 400_000;

  private static final int MAX_CHECK_TOKEN_COUNT = 200_000;

  /** Each of up to 1,000 schema versions has a reference to each table. */
  private static final int MAX_TABLE_COUNT = 5_000;

  /** A column takes about 150 bytes of heap on every node. */
  private static final int MAX_COLUMN_COUNT = 500_000;

  private static final long MAX_HISTORY_LENGTH = 16 << 20;

  /**
   * A change this short is never refused for the history's length, so views can still be dropped.
   */
  private static final int SMALL_CHANGE_LENGTH = 1_000;

  /** An open statement, parenthesis or CASE. Its items lie between separators such as OR. */
  private static final class Group {
    private enum Kind {
      STATEMENT,
      PARENTHESES,
      IN_LIST,
      /** The arguments of a function that evaluates one of them twice. */
      REPEATED_ARGUMENTS,
      CASE
    }

    private final Kind kind;
    private int depth;
    private long operationCount;
    private int itemCount;
    private long firstItemOperationCount;
    private int itemOperatorCount;
    private int itemOperandDepth;
    private long itemOperationCount;

    Group(Kind kind) {
      this.kind = kind;
    }

    void addToken(String token) {
      switch (token) {
        case ",", "and", "or", "then", "else", "select", "where", "by", "check" -> endItem();
        // The subject of a CASE is evaluated for each WHEN.
        case "when" -> {
          endItem();
          operationCount += firstItemOperationCount;
        }
        case "between" -> itemOperationCount *= REPEAT_WEIGHT;
        case "+", "-", "*", "/", "%", "||", "::", "not", "at" -> itemOperatorCount++;
        default -> itemOperationCount++;
      }
      checkLimits();
    }

    void addGroup(Group child) {
      child.endItem();
      if (child.kind == Kind.IN_LIST) {
        itemOperationCount *= child.itemCount;
      }
      itemOperationCount +=
          child.operationCount * (child.kind == Kind.REPEATED_ARGUMENTS ? REPEAT_WEIGHT : 1);
      itemOperandDepth = Math.max(itemOperandDepth, child.depth + 1);
      checkLimits();
    }

    private void endItem() {
      if (itemCount++ == 0) {
        firstItemOperationCount = itemOperationCount;
      }
      depth = Math.max(depth, itemOperatorCount + itemOperandDepth);
      operationCount += itemOperationCount + itemOperatorCount;
      itemOperatorCount = 0;
      itemOperandDepth = 0;
      itemOperationCount = 0;
    }

    private void checkLimits() {
      checkDepth(itemOperatorCount + itemOperandDepth);
      requireAtMost(
          operationCount + itemOperationCount,
          MAX_OPERATION_COUNT,
          "operations for each row; simplify the operands of IN, BETWEEN and CASE");
    }
  }

  private DdlLimits() {}

  /** Every manifest holds all changes, whose DDL has {@code historyLength} characters so far. */
  public static void checkHistory(long historyLength, String ddl) {
    if (historyLength + ddl.length() > MAX_HISTORY_LENGTH) {
      requireAtMost(
          ddl.length(),
          SMALL_CHANGE_LENGTH,
          "characters, which applies once a lake's changes total %d; shorten or split it"
              .formatted(MAX_HISTORY_LENGTH));
    }
  }

  /** A lake that has more views than the limit may keep {@code previousViewCount}. */
  public static void checkViewCount(int previousViewCount, Schema schema, int shardCount) {
    requireAtMost(
        schema.views().size(),
        Math.max(previousViewCount, MAX_VIEW_SHARD_COUNT / shardCount),
        "views for a lake of %d shards; drop a view, or use fewer shards".formatted(shardCount));
  }

  /** A lake whose views exceed the limit may keep their size in {@code previousViews}. */
  public static void checkViewSizes(List<View> previousViews, Schema schema) {
    long tokenCount = countTokens(schema.views());
    if (tokenCount > countTokens(previousViews)) {
      requireAtMost(
          tokenCount,
          MAX_VIEW_TOKEN_COUNT,
          "tokens in all views of a lake; drop a view, or shorten its lists");
    }
  }

  /** Like {@link #checkViewSizes}, for the CHECK constraints. */
  public static void checkConstraintSizes(List<Table> previousTables, Schema schema) {
    long tokenCount = countCheckTokens(schema.tables());
    if (tokenCount > countCheckTokens(previousTables)) {
      requireAtMost(
          tokenCount, MAX_CHECK_TOKEN_COUNT, "tokens in all CHECKs of a lake; shorten their lists");
    }
  }

  /** A lake that exceeds the limits may keep {@code previousTables}. */
  static void checkTableSizes(List<Table> previousTables, List<Table> tables) {
    if (tables.size() > previousTables.size()) {
      requireAtMost(tables.size(), MAX_TABLE_COUNT, "tables in a lake; use another lake");
    }
    long columnCount = countColumns(tables);
    if (columnCount > countColumns(previousTables)) {
      requireAtMost(
          columnCount, MAX_COLUMN_COUNT, "columns in all tables of a lake; use another lake");
    }
  }

  private static long countColumns(List<Table> tables) {
    return tables.stream().mapToLong(table -> table.columns().size()).sum();
  }

  private static long countCheckTokens(List<Table> tables) {
    return countSqlTokens(
        tables.stream()
            .flatMap(table -> table.constraints().checks().stream())
            .map(check -> check.source().sql().toString())
            .filter(sql -> sql.startsWith("CHECK (")));
  }

  private static long countTokens(List<View> views) {
    return countSqlTokens(views.stream().map(View::selectSql));
  }

  private static long countSqlTokens(Stream<String> texts) {
    return texts
        .flatMap(sql -> Lexer.split(sql).stream())
        .mapToLong(statement -> statement.tokens().size())
        .sum();
  }

  /** Returns {@code relation}. Its inputs have passed, so the check is quick. */
  static Relation checkRelation(Relation relation) {
    checkRelationCount(countRelations(relation));
    requireAtMost(
        relation.streamTables().count(),
        MAX_TABLE_USE_COUNT,
        "tables in a view, with each use in its subqueries and in the views that it reads");
    return relation;
  }

  static void checkRelationCount(int relationCount) {
    requireAtMost(
        relationCount,
        MAX_RELATION_COUNT,
        "tables, joins and subqueries in a view, with those of the views that it reads");
  }

  static void checkOutputCount(int outputCount) {
    requireAtMost(outputCount, MAX_OUTPUT_COUNT, "columns from * in a SELECT list");
  }

  /** Subqueries, unions and aggregates can repeat an expression in a plan. */
  static void checkPlanSize(long operationCount) {
    requireAtMost(
        operationCount,
        MAX_OPERATION_COUNT,
        "operations in the plan of a view; simplify its expressions");
  }

  private static int countRelations(Relation relation) {
    return 1 + relation.inputs().stream().mapToInt(DdlLimits::countRelations).sum();
  }

  static void checkScript(String ddl, int statementCount) {
    requireAtMost(ddl.length(), MAX_SCRIPT_LENGTH, "characters; split it into several changes");
    requireAtMost(statementCount, MAX_STATEMENT_COUNT, "statements; split it into several changes");
  }

  static void checkStatement(StatementText statement) {
    requireAtMost(
        statement.toString().length(),
        MAX_STATEMENT_LENGTH,
        "characters in a statement; shorten its lists");
    Deque<Group> groups = new ArrayDeque<>();
    groups.push(new Group(Group.Kind.STATEMENT));
    int connectiveCount = 0;
    String previousToken = "";
    for (Token next : statement.tokens()) {
      String token = next.is(next.text()) ? next.text() : "";
      if (token.equals("case")) {
        groups.push(new Group(Group.Kind.CASE));
      } else if (token.equals("(") || token.equals("[")) {
        groups.push(
            new Group(
                switch (previousToken) {
                  case "in" -> Group.Kind.IN_LIST;
                  case "abs", "ceil", "ceiling", "floor", "nullif" -> Group.Kind.REPEATED_ARGUMENTS;
                  default -> Group.Kind.PARENTHESES;
                }));
      } else if (closesGroup(token, groups.getFirst().kind)) {
        Group child = groups.pop();
        groups.getFirst().addGroup(child);
      } else {
        groups.getFirst().addToken(token);
      }
      checkDepth(groups.size() - 1);
      connectiveCount += token.equals("and") || token.equals("or") ? 1 : 0;
      previousToken = token;
    }
    requireAtMost(
        connectiveCount, MAX_CONNECTIVE_COUNT, "AND and OR operators in a statement; use IN (...)");
  }

  private static boolean closesGroup(String token, Group.Kind kind) {
    return switch (kind) {
      case STATEMENT -> false;
      case CASE -> token.equals("end");
      case PARENTHESES, IN_LIST, REPEATED_ARGUMENTS -> token.equals(")") || token.equals("]");
    };
  }

  private static void checkDepth(int depth) {
    requireAtMost(
        depth, MAX_DEPTH, "levels of nested operators and parentheses; flatten the expression");
  }

  private static void requireAtMost(long value, int limit, String unitAndRemedy) {
    if (value > limit) {
      throw new SchemaException("the DDL exceeds the limit of " + limit + " " + unitAndRemedy);
    }
  }
}
