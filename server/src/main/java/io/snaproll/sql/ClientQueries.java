package io.snaproll.sql;

import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Translates the queries of pg_catalog that psql and pgJDBC send, which need joins and subqueries,
 * into queries of the {@link Catalog}. Their conditions on names are kept. Stateless.
 */
final class ClientQueries {
  private static final int MAX_TOKEN_COUNT = 1_000;

  /**
   * In {@code template}, {@code ...} skips to the next occurrence of the text that follows it, and
   * {@code @} captures conditions.
   */
  private record Translation(Pattern pattern, String replacement) {
    Translation(String template, String replacement) {
      this(compileTemplate(template.replace('\n', ' ')), replacement);
    }
  }

  private static final List<Translation> TRANSLATIONS =
      List.of(
          // psql: \d, \dv, \dt and \dm
          new Translation(
              """
              select nspname as "Schema" , relname as "Name" , case relkind ... as "Type" ,
              pg_get_userbyid ( relowner ) as "Owner" from pg_class ... where @
              order by 1 , 2\
              """,
              """
              select nspname "Schema", relname "Name", 'view' "Type", 'snaproll' "Owner"
              from snaproll.relations where $1 order by 1, 2\
              """),
          // psql: \d NAME, in three steps
          new Translation(
              "select oid , nspname , relname from pg_class ... where @ order by 2 , 3",
              "select oid, nspname, relname from snaproll.relations where $1 order by 2, 3"),
          new Translation(
              "select relchecks , relkind , ... relreplident , am . amname from pg_class ... where"
                  + " @",
              """
              select 0, relkind, false, false, false, false, false, false, false, '', 0, '', 'p', 'n',
              null from snaproll.relations where $1\
              """),
          new Translation(
              """
              select attname , format_type ... attidentity , attgenerated from pg_attribute a where @
              and not attisdropped order by attnum\
              """,
              """
              select attname, type_name, null, attnotnull, null, '', '' from snaproll.attributes
              where $1 order by attnum\
              """),
          // psql: \dn
          new Translation(
              """
              select nspname as "Name" , pg_get_userbyid ( nspowner ) as "Owner" from pg_namespace n
              where @ order by 1\
              """,
              "select distinct nspname \"Name\", 'snaproll' \"Owner\" from snaproll.relations where"
                  + " $1"),
          // pgJDBC: getCatalogs, getSchemas, getTables and getColumns
          new Translation(
              "select datname as \"TABLE_CAT\" from pg_database where datallowconn = true order by"
                  + " datname",
              "select current_database() \"TABLE_CAT\""),
          new Translation(
              """
              select nspname as "TABLE_SCHEM" , ... from pg_namespace where ... 'pg_toast_temp_' ) )@
              order by "TABLE_SCHEM\"\
              """,
              """
              select distinct nspname "TABLE_SCHEM", current_database() "TABLE_CATALOG"
              from snaproll.relations where true $1\
              """),
          new Translation(
              """
              select current_database ( ) as "TABLE_CAT" , nspname as "TABLE_SCHEM" , relname as
              "TABLE_NAME" , case ... where relnamespace = oid@ order by "TABLE_TYPE" , "TABLE_SCHEM" ,
              "TABLE_NAME\"\
              """,
              """
              select current_database() "TABLE_CAT", nspname "TABLE_SCHEM", relname "TABLE_NAME",
              'VIEW' "TABLE_TYPE", null "REMARKS", '' "TYPE_CAT", '' "TYPE_SCHEM", '' "TYPE_NAME",
              '' "SELF_REFERENCING_COL_NAME", '' "REF_GENERATION"
              from snaproll.relations where true $1 order by relname\
              """),
          new Translation(
              """
              select * from ( select current_database ( ) as current_database , nspname , relname ,
              attname , atttypid , ... and not attisdropped@ ) c where @ order by nspname , relname ,
              attnum\
              """,
              """
              select current_database(), nspname, relname, attname, atttypid, attnotnull,
              -1 atttypmod, attlen, -1 typtypmod, attnum, null attidentity, null attgenerated,
              null adsrc, description, 0 typbasetype, 'b' typtype
              from snaproll.attributes where true $1 and $2 order by relname, attnum\
              """));

  private ClientQueries() {}

  /** Returns {@code tokens} unless they read pg_catalog. */
  static List<Token> translate(List<Token> tokens) {
    if (!readsSystemCatalog(tokens)) {
      return tokens;
    }
    String sql = tokens.size() > MAX_TOKEN_COUNT ? "" : normalize(tokens);
    for (Translation translation : TRANSLATIONS) {
      Matcher matcher = translation.pattern().matcher(sql);
      if (matcher.matches()) {
        return Lexer.split(matcher.replaceFirst(translation.replacement())).getFirst();
      }
    }
    throw SqlState.FEATURE_NOT_SUPPORTED.createError(
        "this query of pg_catalog is not supported; read information_schema.tables and"
            + " information_schema.columns");
  }

  private static boolean readsSystemCatalog(List<Token> tokens) {
    for (int i = 0; i + 1 < tokens.size(); i++) {
      if (tokens.get(i).is("from") && tokens.get(i + 1).is("pg_catalog")) {
        return true;
      }
    }
    return false;
  }

  /** Drops what has no effect on this catalog: qualifiers, the search path and the collation. */
  private static String normalize(List<Token> tokens) {
    TokenReader reader = new TokenReader(tokens);
    StringJoiner sql = new StringJoiner(" ");
    while (!reader.isAtEnd()) {
      if (reader.acceptAll("operator", "(", "pg_catalog", ".")) {
        Token operator = reader.read();
        reader.expect(")");
        sql.add(operator.is("~~") ? "like" : operator.toSql());
      } else if (!reader.acceptAll("collate", "pg_catalog", ".", "default")
          && !reader.acceptAll(
              "and", "pg_catalog", ".", "pg_table_is_visible", "(", "c", ".", "oid", ")")
          && Stream.of("pg_catalog", "a", "c", "n")
              .noneMatch(name -> reader.acceptAll(name, "."))) {
        sql.add(reader.read().toSql());
      }
    }
    return sql.toString();
  }

  /** Atomic groups keep the matcher from trying each combination of occurrences. */
  private static Pattern compileTemplate(String template) {
    StringBuilder regex = new StringBuilder();
    Matcher part = Pattern.compile("(^|\\.{3}|@)(.*?)(?=\\.{3}|@|$)").matcher(template);
    while (part.find()) {
      String text = Pattern.quote(part.group(2)) + (part.end() == template.length() ? "$" : "");
      regex.append(
          part.group(1).isEmpty()
              ? text
              : (part.group(1).equals("@") ? "(?>(.*?)" : "(?>.*?") + text + ")");
    }
    return Pattern.compile(regex.toString(), Pattern.DOTALL);
  }
}
