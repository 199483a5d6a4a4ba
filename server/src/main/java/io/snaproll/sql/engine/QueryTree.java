package io.snaproll.sql.engine;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.schema.View;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree that PostgreSQL prints for a statement whose names and types it has resolved:
 * <code>{TAG :field value ...}</code>, a list in parentheses, or an atom. Immutable.
 */
public final class QueryTree {
  private static final int MAX_DEPTH = 400;
  private static final int BYTES_PER_CHARACTER = 16;
  private static final Pattern TOKEN =
      Pattern.compile("[(){}]|(?:[^\\s(){}\\\\]++|\\\\.)++", Pattern.DOTALL);
  private static final QueryTree ABSENT = new QueryTree("<>", Map.of(), List.of());

  private final String tag;
  private final Map<String, QueryTree> fields;
  private final List<QueryTree> children;

  private QueryTree(String tag, Map<String, QueryTree> fields, List<QueryTree> children) {
    this.tag = tag;
    this.fields = fields;
    this.children = children;
  }

  static QueryTree parse(String text, WorkLimits limits) {
    limits.reserve((long) text.length() * BYTES_PER_CHARACTER);
    Iterator<String> tokens =
        TOKEN.matcher(text).results().map(match -> match.group().intern()).iterator();
    return readNode(tokens.next(), tokens, 0);
  }

  private static QueryTree readNode(String first, Iterator<String> tokens, int depth) {
    if (depth > MAX_DEPTH) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "the statement has more than " + MAX_DEPTH / 2 + " levels of nesting");
    }
    boolean isList = first.equals("(");
    if (!isList && !first.equals("{")) {
      return first.equals(ABSENT.tag) ? ABSENT : new QueryTree(first, Map.of(), List.of());
    }
    String tag = isList ? first : tokens.next();
    Map<String, QueryTree> fields = new HashMap<>();
    List<QueryTree> children = new ArrayList<>();
    for (String token = tokens.next(); !token.equals(isList ? ")" : "}"); token = tokens.next()) {
      boolean isField = !isList && token.startsWith(":");
      QueryTree child = readNode(isField ? tokens.next() : token, tokens, depth + 1);
      children.add(child);
      if (isField) {
        fields.put(token, child);
      }
    }
    return new QueryTree(tag, Map.copyOf(fields), List.copyOf(children));
  }

  /** Refuses anything but a SELECT that neither writes nor locks. */
  public void checkReadOnly() {
    for (QueryTree query : findAll("QUERY")) {
      if (query.getInt("commandType") != 1 || query.has("rowMarks")) {
        throw SqlException.unsupported("a write, SELECT INTO or FOR UPDATE");
      }
    }
  }

  String tag() {
    return tag;
  }

  boolean is(String expectedTag) {
    return tag.equals(expectedTag);
  }

  QueryTree get(String field) {
    return fields.getOrDefault(":" + field, ABSENT);
  }

  boolean has(String field) {
    return !get(field).is(ABSENT.tag);
  }

  /** Returns -1 for an absent field. */
  int getInt(String field) {
    return has(field) ? (int) Long.parseLong(get(field).tag) : -1;
  }

  List<QueryTree> getList(String field) {
    return get(field).children;
  }

  /** Returns the elements of a list, or the values of all fields and the bytes of a constant. */
  List<QueryTree> children() {
    return children;
  }

  /** Returns the view that this range table entry reads, or null. */
  @Nullable View findView(Map<Integer, View> viewsByOid) {
    return viewsByOid.get(getInt("relid"));
  }

  /** Returns this node and those below it that have {@code expectedTag}. */
  List<QueryTree> findAll(String expectedTag) {
    List<QueryTree> matches = new ArrayList<>();
    collectMatches(expectedTag, matches);
    return matches;
  }

  private void collectMatches(String expectedTag, List<QueryTree> matches) {
    if (is(expectedTag) && !fields.isEmpty()) {
      matches.add(this);
    }
    children.forEach(child -> child.collectMatches(expectedTag, matches));
  }
}
