package io.snaproll.dataflow;

import static io.snaproll.schema.HandwrittenPlans.createField;
import static io.snaproll.schema.HandwrittenPlans.parseScalar;

import io.snaproll.schema.ColumnType;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Measure.Rule;
import io.snaproll.schema.Scalar;
import io.snaproll.schema.ViewPlan;
import io.snaproll.schema.ViewPlan.Arrangement;
import io.snaproll.schema.ViewPlan.Distribution;
import io.snaproll.schema.ViewPlan.Field;
import io.snaproll.schema.ViewPlan.Flow;
import io.snaproll.schema.ViewPlan.JoinType;
import io.snaproll.schema.ViewPlan.Source;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;

/** Draws the plans of several views that share arrangements and operators. */
final class PlanGenerator {
  static final int TABLE_COUNT = 2;
  static final String TABLE_DDL =
      """
      CREATE TABLE a (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, x BIGINT, y BIGINT,
        z BIGINT, t VARCHAR) WITH (version_column = 'version');
      CREATE TABLE b (id BIGINT NOT NULL PRIMARY KEY, version BIGINT NOT NULL, x BIGINT, y BIGINT,
        z BIGINT, t VARCHAR) WITH (version_column = 'version');
      """;

  private static final ColumnType NUMBER = ColumnType.BIGINT;
  private static final ColumnType TEXT = ColumnType.VARCHAR;
  private static final ColumnType AVERAGE = ColumnType.decimal(38, 6);
  private static final List<Measure> MEASURES =
      List.of(
          new Measure("count", NUMBER, Rule.SUM, 0, -1, true),
          new Measure("sum", NUMBER, Rule.SUM, 1, 2, false),
          new Measure("average", AVERAGE, Rule.AVERAGE, 1, 2, false));

  /** {@code arrangements} are all that the source depends on, inputs first. */
  private record Relation(
      Source source, int stage, List<ColumnType> types, Set<Arrangement> arrangements) {}

  private record Input(Arrangement arrangement, List<ColumnType> types, Set<Arrangement> all) {}

  private final Random random;
  private final List<Relation> relations = new ArrayList<>();
  private final List<Input> inputs = new ArrayList<>();

  private final long maxRestatedPairCount;
  private final boolean drawsRanks;
  private int joinCount;

  PlanGenerator(Random random, long maxRestatedPairCount, boolean drawsRanks) {
    this.drawsRanks = drawsRanks;
    this.maxRestatedPairCount = maxRestatedPairCount;
    this.random = random;
    for (int id = 0; id < TABLE_COUNT; id++) {
      List<ColumnType> types = List.of(NUMBER, NUMBER, NUMBER, NUMBER, NUMBER, TEXT);
      relations.add(new Relation(new ViewPlan.Scan(id), 0, types, Set.of()));
    }
  }

  ViewPlan[] drawPlans() {
    for (int stage = 1, stageCount = random.nextInt(1, 4); stage <= stageCount; stage++) {
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        relations.add(drawOperator(stage));
      }
    }
    List<ViewPlan> plans = new ArrayList<>();
    for (Relation relation : relations.subList(TABLE_COUNT, relations.size())) {
      List<ColumnType> types = drawTypes(random.nextInt(1, 4));
      List<Relation> sources = new ArrayList<>(List.of(relation));
      if (random.nextInt(4) == 0) {
        sources.add(drawElement(relations));
      }
      plans.add(
          new ViewPlan(
              ViewPlan.CURRENT_VERSION,
              List.copyOf(collectArrangements(sources)),
              new ViewPlan.Output(
                  createFields(types),
                  types.size(),
                  MEASURES,
                  sources.stream().map(source -> drawFlow(source, types, true)).toList(),
                  0,
                  -1,
                  -1,
                  false,
                  List.of())));
    }
    return plans.toArray(ViewPlan[]::new);
  }

  private Relation drawOperator(int stage) {
    List<ColumnType> key = random.nextInt(3) > 0 ? List.of(NUMBER) : drawTypes(random.nextInt(3));
    if (drawsRanks && random.nextInt(3) > 0) {
      return drawRank(stage, key);
    }
    int kind = random.nextInt(7);
    if (kind == 0) {
      Input input =
          getInput(stage, key, drawTypes(random.nextInt(3)), true, -1, Distribution.BY_KEY);
      return new Relation(
          new ViewPlan.Read(input.arrangement().id()), stage, input.types(), input.all());
    }
    if (kind <= 2) {
      Input input = getInput(stage, key, List.of(NUMBER), false, -1, Distribution.BY_KEY);
      int id = input.arrangement().id();
      List<ColumnType> types = new ArrayList<>(input.types());
      if (kind == 1 && !input.arrangement().fields().getLast().nullable()) {
        return new Relation(
            new ViewPlan.Extreme(id, random.nextBoolean()), stage, types, input.all());
      }
      types.add(NUMBER);
      return new Relation(new ViewPlan.Lag(id), stage, types, input.all());
    }
    JoinType type = drawElement(List.of(JoinType.values()));
    boolean isSpread = type != JoinType.FULL && random.nextInt(3) == 0;
    Input left =
        getInput(
            stage,
            key,
            drawTypes(random.nextInt(3)),
            random.nextInt(3) == 0,
            -1,
            isSpread ? Distribution.SPREAD : Distribution.BY_KEY);
    int leftId = left.arrangement().id();
    Input right =
        getInput(
            stage,
            key,
            drawTypes(random.nextInt(3)),
            random.nextBoolean(),
            leftId,
            isSpread ? Distribution.REPLICATED : Distribution.BY_KEY);
    List<ColumnType> types = new ArrayList<>(left.types());
    types.addAll(right.types());
    Set<Arrangement> all = new LinkedHashSet<>(left.all());
    all.addAll(right.all());
    Source join =
        new ViewPlan.Join(
            type,
            leftId,
            right.arrangement().id(),
            drawCondition(types, true),
            joinCount++,
            new ViewPlan.Budgets(
                random.nextLong(1, maxRestatedPairCount + 1),
                random.nextBoolean() ? 0 : Long.MAX_VALUE,
                random.nextBoolean()));
    return new Relation(join, stage, types, all);
  }

  private Relation drawRank(int stage, List<ColumnType> key) {
    int sortCount = random.nextInt(3);
    Input plain =
        getInput(
            stage,
            key,
            drawTypes(sortCount + random.nextInt(1, 3)),
            false,
            -1,
            Distribution.BY_KEY);
    Arrangement unsorted = plain.arrangement();
    Arrangement arrangement =
        new Arrangement(
            1_000 + relations.size(),
            stage,
            key.size(),
            IntStream.range(0, sortCount)
                .mapToObj(_ -> new ViewPlan.SortOrder(random.nextBoolean(), random.nextBoolean()))
                .toList(),
            unsorted.fields(),
            false,
            List.of(),
            unsorted.flows(),
            Distribution.BY_KEY);
    Set<Arrangement> all = new LinkedHashSet<>(plain.all());
    all.remove(unsorted);
    all.add(arrangement);
    List<ColumnType> types = new ArrayList<>(plain.types());
    // No expression is drawn over a BOOLEAN, and none may read a sort field.
    Collections.fill(types.subList(key.size(), key.size() + sortCount), ColumnType.BOOLEAN);
    types.add(NUMBER);
    Source rank =
        new ViewPlan.Rank(
            arrangement.id(),
            drawElement(List.of(ViewPlan.RankFunction.values())),
            random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(8),
            random.nextBoolean() ? 10_000 : random.nextInt(1, 12));
    return new Relation(rank, stage, types, all);
  }

  /** Often shares an arrangement that has this shape, unless its id is {@code excludedId}. */
  private Input getInput(
      int stage,
      List<ColumnType> key,
      List<ColumnType> values,
      boolean isGrouped,
      int excludedId,
      Distribution distribution) {
    List<ColumnType> types = new ArrayList<>(key);
    types.addAll(values);
    for (Input input : inputs) {
      Arrangement other = input.arrangement();
      if (other.stage() == stage
          && other.id() != excludedId
          && other.distribution() == distribution
          && other.isGrouped() == isGrouped
          && other.keyColumnCount() == key.size()
          && other.fields().stream().map(Field::type).toList().equals(types)
          && random.nextInt(4) > 0) {
        return input;
      }
    }
    List<Relation> earlier = relations.stream().filter(r -> r.stage() < stage).toList();
    List<Relation> sources = new ArrayList<>();
    for (int count = random.nextInt(4) == 0 ? 2 : 1; count > 0; count--) {
      sources.add(random.nextBoolean() ? earlier.getLast() : drawElement(earlier));
    }
    List<Flow> flows = sources.stream().map(source -> drawFlow(source, types, isGrouped)).toList();
    List<Field> fields = new ArrayList<>(createFields(types));
    if (!isGrouped && values.equals(List.of(NUMBER)) && random.nextInt(4) > 0) {
      Field last = fields.removeLast();
      fields.add(new Field(last.name(), NUMBER, false, last.textType(), 1));
      flows = flows.stream().map(PlanGenerator::replaceLastNull).toList();
    }
    List<Measure> measures = isGrouped && random.nextInt(4) > 0 ? MEASURES : List.of();
    Arrangement arrangement =
        new Arrangement(
            125 + inputs.size(),
            stage,
            key.size(),
            List.of(),
            fields,
            isGrouped,
            measures,
            flows,
            distribution);
    Set<Arrangement> all = collectArrangements(sources);
    all.add(arrangement);
    measures.forEach(measure -> types.add(measure.type()));
    inputs.add(new Input(arrangement, types, all));
    return inputs.getLast();
  }

  private static Flow replaceLastNull(Flow flow) {
    List<Scalar> columns = new ArrayList<>(flow.columns());
    Scalar value = columns.removeLast();
    Scalar template = parseScalar("COALESCE(NULL, -70000)");
    columns.add(
        new Scalar(
            template
                .expression()
                .replace(
                    node ->
                        node.equals(parseScalar("NULL").expression())
                            ? value.expression()
                            : null)));
    return new Flow(flow.source(), flow.filter(), columns, flow.addends());
  }

  private Flow drawFlow(Relation source, List<ColumnType> types, boolean hasAddends) {
    boolean mayFail = source.stage() > 0;
    List<Scalar> columns = new ArrayList<>();
    for (ColumnType type : types) {
      columns.add(parseScalar(drawValue(source.types(), type, mayFail)));
    }
    String addend = drawValue(source.types(), NUMBER, mayFail);
    return new Flow(
        source.source(),
        drawCondition(source.types(), mayFail),
        columns,
        hasAddends
            ? List.of(parseScalar(addend), parseScalar("(" + addend + ") IS NOT NULL"))
            : List.of());
  }

  private Scalar drawCondition(List<ColumnType> types, boolean mayFail) {
    String comparison = drawElement(List.of(" <= ", " <> "));
    return parseScalar(
        random.nextInt(3) > 0
            ? "TRUE"
            : drawValue(types, NUMBER, mayFail) + comparison + drawValue(types, NUMBER, false));
  }

  private String drawValue(List<ColumnType> types, ColumnType type, boolean mayFail) {
    if (type.equals(NUMBER) && types.contains(AVERAGE) && random.nextInt(4) == 0) {
      return "CAST(ROUND(c%d * 1000000) AS BIGINT)".formatted(types.indexOf(AVERAGE));
    }
    List<String> columns =
        IntStream.range(0, types.size())
            .filter(i -> types.get(i).equals(type))
            .mapToObj(i -> "c" + i)
            .toList();
    if (columns.isEmpty()) {
      return type.isVarchar() ? "'none'" : "CAST(1 AS BIGINT)";
    }
    return mayFail && type.equals(NUMBER) && random.nextInt(5) == 0
        ? drawElement(columns) + " + " + drawElement(columns)
        : drawElement(columns);
  }

  private List<ColumnType> drawTypes(int count) {
    List<ColumnType> types = new ArrayList<>(Collections.nCopies(count, NUMBER));
    types.replaceAll(_ -> random.nextInt(4) == 0 ? TEXT : NUMBER);
    return types;
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static Set<Arrangement> collectArrangements(List<Relation> sources) {
    Set<Arrangement> all = new LinkedHashSet<>();
    sources.forEach(source -> all.addAll(source.arrangements()));
    return all;
  }

  private static List<Field> createFields(List<ColumnType> types) {
    return IntStream.range(0, types.size())
        .mapToObj(i -> createField("f" + i, types.get(i)))
        .toList();
  }
}
