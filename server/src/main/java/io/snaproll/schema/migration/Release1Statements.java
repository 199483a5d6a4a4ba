package io.snaproll.schema.migration;

import io.snaproll.schema.syntax.Lexer;
import io.snaproll.schema.syntax.StatementText;
import io.snaproll.schema.syntax.SyntaxException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.sf.jsqlparser.parser.CCJSqlParserUtil;
import net.sf.jsqlparser.parser.ParseException;
import net.sf.jsqlparser.parser.TokenMgrException;
import net.sf.jsqlparser.statement.Statement;
import net.sf.jsqlparser.statement.create.table.ColumnDefinition;
import net.sf.jsqlparser.statement.create.table.CreateTable;
import net.sf.jsqlparser.statement.create.table.Index;
import net.sf.jsqlparser.statement.create.table.TableElement;
import net.sf.jsqlparser.statement.create.view.CreateView;

/**
 * Translates the statements that release 1 stored into the current grammar. That release compiled
 * the syntax tree of JSqlParser 5.4, which omits spellings of many dialects, such as {@code SELECT
 * ALL} and {@code VARCHAR(80 CHAR)}. Printing that tree omits all of them again, so the library
 * must keep that version.
 */
public final class Release1Statements {
  private static final Pattern ADD_COLUMN =
      Pattern.compile(
          "(ALTER TABLE \\S+ ADD COLUMN )(.+)", Pattern.CASE_INSENSITIVE | Pattern.DOTALL);

  private Release1Statements() {}

  /** Splits a script. Release 1 ignored all of Unicode's white space around a statement. */
  public static List<StatementText> split(String ddl) {
    return Lexer.split(ddl).stream()
        .flatMap(statement -> Lexer.split(statement.toString().strip()).stream())
        .toList();
  }

  /** Returns an equivalent of a CREATE or ALTER statement that release 1 accepted. */
  public static StatementText translate(StatementText statement) {
    String sql = statement.toString();
    Matcher addColumn = ADD_COLUMN.matcher(sql);
    String translation;
    if (addColumn.matches()) {
      String table = formatStatement(parseStatement("CREATE TABLE t (" + addColumn.group(2) + ")"));
      translation =
          addColumn.group(1) + table.substring(table.indexOf('(') + 1, table.length() - 1);
    } else {
      translation = formatStatement(parseStatement(sql));
    }
    return Lexer.split(translation).getFirst();
  }

  private static Statement parseStatement(String sql) {
    try {
      return CCJSqlParserUtil.newParser(sql).Statement();
    } catch (ParseException | TokenMgrException e) {
      throw new SyntaxException("DDL of ddl_version=1 is malformed: " + e.getMessage(), sql);
    }
  }

  private static String formatStatement(Statement statement) {
    if (statement instanceof CreateTable table) {
      table.getTableElements().forEach(Release1Statements::removeConstraintNames);
    } else if (statement instanceof CreateView view) {
      Objects.requireNonNullElse(view.getStorageParameters(), List.<Index.Option>of())
          .forEach(option -> option.setUseEquals(true));
    }
    return statement.toString();
  }

  /**
   * Release 1 took any token or parenthesized list for the name of a constraint, and ignored it.
   */
  private static void removeConstraintNames(TableElement element) {
    if (element instanceof Index constraint) {
      constraint.setName((String) null);
    } else if (element instanceof ColumnDefinition column && column.getColumnSpecs() != null) {
      List<String> keptWords = new ArrayList<>();
      for (Iterator<String> words = column.getColumnSpecs().iterator(); words.hasNext(); ) {
        String word = words.next();
        if (!word.equalsIgnoreCase("constraint")) {
          keptWords.add(word);
        } else if (words.hasNext()) {
          words.next();
        }
      }
      column.setColumnSpecs(keptWords);
    }
  }
}
