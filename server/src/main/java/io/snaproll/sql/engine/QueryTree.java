package io.snaproll.sql.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.error.SqlException;
import io.snaproll.sql.error.SqlState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node of the tree that PostgreSQL prints for a statement whose names and types it has resolved:
 * <code>{TAG :field value ...}</code>, a list in parentheses, or an atom. Immutable.
 */
public final class QueryTree {
  private static final int MAX_DEPTH = 400;

  /** The analysis and the evaluation follow a column into its CTE, on the same stack. */
  private static final int MAX_CHAINED_DEPTH = 4_000;

  private static final int BYTES_PER_CHARACTER = 16;
  private static final Pattern TOKEN =
      Pattern.compile("[(){}]|(?:[^ \n(){}\\\\]++|\\\\.)++", Pattern.DOTALL);

  /**
   * PostgreSQL wraps the text at 78 bytes. It replaces a space by a line feed, also in a name, but
   * splits a word that fills a line, and then the text has several readings.
   */
  private static final int MAX_WORD_BYTES = 73;

  private static final List<String> TYPE_FIELDS =
      List.of(
          "consttype",
          "paramtype",
          "funcresulttype",
          "opresulttype",
          "resulttype",
          "array_typeid",
          "coalescetype",
          "casetype",
          "minmaxtype",
          "aggtype",
          "wintype",
          "vartype");
  private static final List<String> LOCATION_FIELDS =
      List.of("location", "list_start", "list_end", "stmt_location", "stmt_len");
  private static final List<String> CONDITION_TAGS =
      List.of("BOOLEXPR", "NULLTEST", "SCALARARRAYOPEXPR", "BOOLEANTEST");

  /** The nodes whose value depends only on their operands, or is fixed for a statement. */
  private static final Set<String> SCALAR_TAGS =
      Set.of(
          "VAR",
          "CONST",
          "PARAM",
          "SQLVALUEFUNCTION",
          "SUBLINK",
          "FUNCEXPR",
          "OPEXPR",
          "SCALARARRAYOPEXPR",
          "DISTINCTEXPR",
          "BOOLEXPR",
          "BOOLEANTEST",
          "NULLTEST",
          "CASEEXPR",
          "CASEWHEN",
          "CASETESTEXPR",
          "COALESCEEXPR",
          "NULLIFEXPR",
          "MINMAXEXPR",
          "ARRAYEXPR",
          "SUBSCRIPTINGREF",
          "COLLATEEXPR",
          "RELABELTYPE",
          "COERCEVIAIO",
          "ARRAYCOERCEEXPR");

  static final int BOOLEAN_OID = 16;
  static final int NUMERIC_OID = 1_700;
  static final Set<Integer> INTEGER_OIDS = Set.of(20, 21, 23);
  private static final int UNKNOWN_OID = 705;
  private static final List<Integer> TEXT_OIDS = List.of(25, 1_042, 1_043);

  /** Those of an explicit and of an implicit cast. */
  private static final List<Integer> CAST_FORMATS = List.of(1, 2);

  private static final int LEFT_JOIN = 1;
  private static final int FULL_JOIN = 2;
  private static final int RIGHT_JOIN = 3;
  static final QueryTree ABSENT = new QueryTree("<>", Map.of(), List.of());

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
        TOKEN.matcher(text).results().map(match -> unwrapToken(match.group())).iterator();
    QueryTree tree = readNode(tokens.next(), tokens, 0);
    tree.checkChainedDepth(new HashMap<>());
    return tree;
  }

  /** A CTE precedes its readers. Among CTEs of one name, the deepest counts. */
  private void checkChainedDepth(Map<String, Integer> depthsByName) {
    children.forEach(child -> child.checkChainedDepth(depthsByName));
    if (!is("COMMONTABLEEXPR") || fields.isEmpty()) {
      return;
    }
    int inputDepth = 0;
    for (QueryTree entry : findAll("RANGETBLENTRY")) {
      inputDepth = Math.max(inputDepth, depthsByName.getOrDefault(entry.get("ctename").tag, 0));
    }
    int depth = depthsByName.merge(get("ctename").tag, inputDepth + measureDepth(), Math::max);
    if (depth > MAX_CHAINED_DEPTH) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "a chain of CTEs has more than %d levels of nesting together, of which each CTE has at least 3"
              .formatted(MAX_CHAINED_DEPTH / 2));
    }
  }

  /** Counts nodes and lists, of which an operator has one each. */
  public int measureDepth() {
    int depth = 0;
    for (QueryTree child : children) {
      depth = Math.max(depth, 1 + child.measureDepth());
    }
    return depth;
  }

  private static String unwrapToken(String token) {
    if (token.indexOf('\\') >= 0
        && Splitter.on(' ')
            .splitToStream(token)
            .anyMatch(word -> Utf8.encodedLength(word) > MAX_WORD_BYTES)) {
      throw SqlState.STATEMENT_TOO_COMPLEX.createError(
          "a long name has too many brackets, backslashes or line feeds; shorten it");
    }
    return token.replace('\n', ' ').intern();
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
    return new QueryTree(tag, Map.copyOf(fields), List.copyOf(children)).removeTextCast();
  }

  /** Every operator casts a varchar column to text, which changes no value. */
  private QueryTree removeTextCast() {
    return is("RELABELTYPE")
            && getTypeOid() == ColumnCondition.TEXT_OID
            && get("arg").getInt("vartype") == ColumnCondition.VARCHAR_OID
        ? get("arg")
        : this;
  }

  /** Refuses anything but a SELECT that neither writes nor locks. */
  public void checkReadOnly() {
    for (QueryTree query : findAll("QUERY")) {
      if (query.getInt("commandType") != 1 || query.has("rowMarks")) {
        throw SqlException.unsupported("a write, SELECT INTO or FOR UPDATE");
      }
    }
  }

  public String tag() {
    return tag;
  }

  public boolean is(String expectedTag) {
    return tag.equals(expectedTag);
  }

  public QueryTree get(String field) {
    return fields.getOrDefault(":" + field, ABSENT);
  }

  public boolean has(String field) {
    return !get(field).is(ABSENT.tag);
  }

  /** Returns -1 for an absent field. */
  public int getInt(String field) {
    return has(field) ? (int) Long.parseLong(get(field).tag) : -1;
  }

  public List<QueryTree> getList(String field) {
    return get(field).children;
  }

  /** Returns the elements of a list, or the values of all fields and the bytes of a constant. */
  public List<QueryTree> children() {
    return children;
  }

  /** Returns the type of an expression, or -1 if its node does not state one. */
  public int getTypeOid() {
    return TYPE_FIELDS.stream().filter(this::has).mapToInt(this::getInt).findFirst().orElse(-1);
  }

  QueryTree removeCasts() {
    return CAST_FORMATS.contains(getInt("funcformat"))
        ? getList("args").getFirst().removeCasts()
        : this;
  }

  boolean isCondition() {
    return CONDITION_TAGS.contains(tag) || getTypeOid() == BOOLEAN_OID;
  }

  boolean isText() {
    return TEXT_OIDS.contains(getTypeOid());
  }

  /** Returns whether, outside its subqueries, it has only operations that read no further row. */
  boolean isScalarExpression() {
    return is("QUERY")
        || ((fields.isEmpty() || SCALAR_TAGS.contains(tag))
            && !get("funcretset").is("true")
            && !get("opretset").is("true")
            && children.stream().allMatch(QueryTree::isScalarExpression));
  }

  /** Returns whether this CONST is NULL, or an integer or a numeric that is 0. */
  boolean isZeroOrNull() {
    if (!has("constvalue")) {
      return true;
    }
    List<Integer> bytes = listLiteralBytes();
    // Beside 0, only NaN and the infinities have no digits; their header starts with two 1 bits.
    return getTypeOid() == NUMERIC_OID
        ? bytes.size() == Integer.BYTES + Short.BYTES && (bytes.getLast() & 0xc0) != 0xc0
        : INTEGER_OIDS.contains(getTypeOid()) && bytes.stream().allMatch(value -> value == 0);
  }

  /**
   * Returns null unless this is a literal of text, whose bytes follow a header if it has a type.
   */
  public @Nullable String findLiteralText() {
    boolean isUntyped = getTypeOid() == UNKNOWN_OID;
    if (!has("constvalue") || !(isUntyped || isText())) {
      return null;
    }
    List<Integer> bytes = listLiteralBytes();
    return new String(
        Bytes.toArray(
            isUntyped
                ? bytes.subList(0, bytes.size() - 1)
                : bytes.subList(Integer.BYTES, bytes.size())),
        UTF_8);
  }

  /** Returns the bytes of a CONST other than NULL, which follow their count in brackets. */
  public List<Integer> listLiteralBytes() {
    return children.subList(children.indexOf(get("constvalue")) + 2, children.size() - 1).stream()
        .map(atom -> Integer.valueOf(atom.tag))
        .toList();
  }

  /** Returns the operands of the outermost ANDs of a condition, which may be absent. */
  public List<QueryTree> listConjuncts() {
    return is("BOOLEXPR") && get("boolop").is("and")
        ? getList("args").stream().flatMap(operand -> operand.listConjuncts().stream()).toList()
        : fields.isEmpty() ? List.of() : List.of(this);
  }

  /** As {@link #listConjuncts}, also within IS TRUE and those that all operands of an OR share. */
  List<QueryTree> listCommonConjuncts() {
    List<QueryTree> conjuncts = new ArrayList<>();
    for (QueryTree conjunct : listConjuncts()) {
      if (conjunct.getInt("booltesttype") == 0) {
        conjuncts.addAll(conjunct.get("arg").listCommonConjuncts());
      } else if (conjunct.get("boolop").is("or")) {
        List<QueryTree> operands = conjunct.getList("args");
        List<QueryTree> common = operands.getFirst().listCommonConjuncts();
        for (QueryTree operand : operands.subList(1, operands.size())) {
          List<HashCode> hashes =
              operand.listCommonConjuncts().stream().map(QueryTree::hashStructure).toList();
          common.removeIf(candidate -> !hashes.contains(candidate.hashStructure()));
        }
        conjuncts.addAll(common);
      } else {
        conjuncts.add(conjunct);
      }
    }
    return conjuncts;
  }

  /** Copies only the ancestors of {@code target}; all other nodes keep their identity. */
  QueryTree replaceNode(QueryTree target, QueryTree replacement) {
    if (equals(target)) {
      return replacement;
    }
    List<QueryTree> copies = new ArrayList<>();
    for (QueryTree child : children) {
      copies.add(child.replaceNode(target, replacement));
    }
    if (copies.equals(children)) {
      return this;
    }
    Map<String, QueryTree> copiedFields = new HashMap<>(fields);
    copiedFields.replaceAll((_, child) -> copies.get(children.indexOf(child)));
    return new QueryTree(tag, copiedFields, copies);
  }

  /** Returns whether an outer join or a grouping set can replace the value of this VAR by NULL. */
  boolean isNulledByQuery() {
    // The first element names the kind of the list.
    return getList("varnullingrels").size() > 1;
  }

  /** Returns the joins of this FROM clause or join, each after those among its inputs. */
  List<QueryTree> listJoins() {
    return is("JOINEXPR")
        ? Stream.of(get("larg").listJoins(), get("rarg").listJoins(), List.of(this))
            .flatMap(List::stream)
            .toList()
        : getList("fromlist").stream().flatMap(input -> input.listJoins().stream()).toList();
  }

  /** Returns whether this join drops the rows of a relation that fail its condition. */
  boolean filtersInput(int relationNumber) {
    return switch (getInt("jointype")) {
      case LEFT_JOIN -> get("rarg").containsRelation(relationNumber);
      case RIGHT_JOIN -> get("larg").containsRelation(relationNumber);
      case FULL_JOIN -> false;
      default -> true;
    };
  }

  /** Returns whether this join can fill the columns of a relation with NULL. */
  boolean nullsInput(int relationNumber) {
    return isFullJoin()
        ? containsRelation(relationNumber)
        : isOuterJoin() && filtersInput(relationNumber);
  }

  public boolean isOuterJoin() {
    return getInt("jointype") >= LEFT_JOIN;
  }

  /** Includes those of subqueries and CTEs. */
  public long countOuterJoins() {
    return findAll("JOINEXPR").stream().filter(QueryTree::isOuterJoin).count();
  }

  boolean isFullJoin() {
    return getInt("jointype") == FULL_JOIN;
  }

  /** Returns equal hashes for expressions that differ only in their position in the SQL. */
  public HashCode hashStructure() {
    List<QueryTree> locations = LOCATION_FIELDS.stream().filter(this::has).map(this::get).toList();
    Hasher hasher = Hashing.murmur3_128().newHasher().putUnencodedChars(tag);
    children.stream()
        .filter(child -> !locations.contains(child))
        .forEach(child -> hasher.putBytes(child.hashStructure().asBytes()));
    return hasher.hash();
  }

  /** Returns the VARs that refer to this level or an enclosing one, with their distance from it. */
  public Map<QueryTree, Integer> findFreeColumns() {
    Map<QueryTree, Integer> levelsByColumn = new HashMap<>();
    collectFreeColumns(0, levelsByColumn);
    return levelsByColumn;
  }

  private void collectFreeColumns(int depth, Map<QueryTree, Integer> levelsByColumn) {
    if (is("VAR") && getInt("varlevelsup") >= depth) {
      levelsByColumn.put(this, getInt("varlevelsup") - depth);
    }
    children.forEach(
        child -> child.collectFreeColumns(is("QUERY") ? depth + 1 : depth, levelsByColumn));
  }

  /** Returns whether this input of a join is the relation, or joins it. */
  boolean containsRelation(int relationNumber) {
    return getInt("rtindex") == relationNumber
        || (is("JOINEXPR")
            && (get("larg").containsRelation(relationNumber)
                || get("rarg").containsRelation(relationNumber)));
  }

  /** Returns this node and those below it that have {@code expectedTag}. */
  public List<QueryTree> findAll(String expectedTag) {
    List<QueryTree> matches = new ArrayList<>();
    collectMatches(expectedTag, matches);
    return matches;
  }

  /** As {@link #findAll}, outside subqueries and outside the matches themselves. */
  public List<QueryTree> findAtLevel(String expectedTag) {
    if (is(expectedTag) && !fields.isEmpty()) {
      return List.of(this);
    }
    return is("QUERY")
        ? List.of()
        : children.stream().flatMap(child -> child.findAtLevel(expectedTag).stream()).toList();
  }

  /** Counts the nodes that have fields, and each 8 bytes of a constant. */
  public long countNodes() {
    long count = fields.isEmpty() ? 0 : 1 + (children.size() - fields.size()) / Long.BYTES;
    for (QueryTree child : children) {
      count += child.countNodes();
    }
    return count;
  }

  private void collectMatches(String expectedTag, List<QueryTree> matches) {
    if (is(expectedTag) && !fields.isEmpty()) {
      matches.add(this);
    }
    children.forEach(child -> child.collectMatches(expectedTag, matches));
  }
}
