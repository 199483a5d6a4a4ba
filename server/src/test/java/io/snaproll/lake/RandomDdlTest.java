package io.snaproll.lake;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.snaproll.lake.DdlModel.Definition;
import io.snaproll.schema.Column;
import io.snaproll.schema.Grant;
import io.snaproll.schema.Measure;
import io.snaproll.schema.Schema;
import io.snaproll.schema.SchemaException;
import io.snaproll.schema.View;
import io.snaproll.schema.ViewDeclaration;
import io.snaproll.schema.ViewDefect;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Applies random DDL, switches and failures to the log and to a {@link DdlModel}, and checks each
 * view id after every step. Even seeds run at feature level 4. {@code -Dddl.seeds=N} runs more.
 */
class RandomDdlTest {
  private static final int STEP_COUNT = 30;

  private final List<String> steps = new ArrayList<>();
  private final Map<Integer, Integer> numbersByViewId = new HashMap<>();
  private final Map<Integer, List<String>> columnNamesByNumber = new HashMap<>();

  /** The lineages in which some definition has read products. */
  private final Set<Integer> productLineageNumbers = new HashSet<>();

  private Random random = new Random(0);
  private DdlModel model = new DdlModel(random);
  private SchemaLog log = new SchemaLog(DdlModel.SCHEMA);

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("ddl.seeds", 60));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsPlansParentsAndGrants(int seed) {
    random = new Random(seed);
    model = new DdlModel(random);
    log = new SchemaLog(DdlModel.SCHEMA, 4 + seed % 2);
    try {
      for (int i = 0; i < STEP_COUNT; i++) {
        takeStep();
        checkViews();
      }
      checkPastGrants();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed=%d: %s\n%s".formatted(seed, e.getMessage(), String.join("\n", steps)), e);
    }
  }

  private void takeStep() {
    List<Backfill> active = log.catalog.getVersions().listActiveBackfills();
    if (active.isEmpty() || random.nextInt(5) < 3) {
      changeSchema();
    } else if (random.nextBoolean()) {
      steps.add("-- All backfills end");
      log.finishBackfills();
    } else {
      int viewId = active.get(random.nextInt(active.size())).viewId();
      String failure = random.nextBoolean() ? "fails" : null;
      steps.add("-- The backfill of id=%d ends with failure=%s".formatted(viewId, failure));
      log.applyCommand(new Command.ReportBackfill(viewId, 0, failure));
    }
    // Only the log knows which replacements have switched or failed.
    model.newestByName.clear();
    model.namedNumbers.clear();
    for (View view : listPresentViews()) {
      model.newestByName.put(view.name(), getDefinition(view.declaration()));
      if (log.getSchema().hasNamedView(view)) {
        model.namedNumbers.add(getDefinition(view.declaration()).number());
      }
    }
  }

  private void changeSchema() {
    Schema before = log.getSchema();
    DdlModel changed = model.copy();
    String ddl =
        String.join(
            ";\n", Stream.generate(changed::drawStatement).limit(1 + random.nextInt(3)).toList());
    try {
      log.changeSchema(ddl);
    } catch (SchemaException e) {
      assertThat(e.getMessage()).as("replay of %s", ddl).doesNotContain("replay", "no stored plan");
      return;
    }
    steps.add(ddl + "; -- version " + log.getSchema().version());
    model = changed;
    Map<String, Definition> newestByName = new HashMap<>();
    listPresentViews()
        .forEach(view -> newestByName.put(view.name(), getDefinition(view.declaration())));
    // An orphan still reads the columns of its failed parent, so CASCADE may drop it.
    if (ddl.contains("CASCADE, ADD")) {
      model.listOrphanNames().stream()
          .filter(name -> !newestByName.containsKey(name))
          .forEach(model.newestByName::remove);
    }
    assertThat(newestByName).as("newest definitions").isEqualTo(model.newestByName);
    checkSupersededGrants(before);
  }

  /** A change opens nothing of a view to which it gives another definition or other ancestors. */
  private void checkSupersededGrants(Schema before) {
    Schema schema = log.getSchema();
    for (View replacement : listPresentViews()) {
      View named = schema.findView(replacement.name()).orElse(replacement);
      if (replacement.id() >= before.nextViewId()
          && !(getDefinition(named.declaration()).equals(getDefinition(replacement.declaration()))
              && listAncestors(named.declaration())
                  .equals(listAncestors(replacement.declaration())))) {
        assertThat(schema.getGrant(named))
            .as("grant of the superseded %s", named)
            .isLessThanOrEqualTo(before.getGrant(named));
      }
    }
  }

  private List<View> listPresentViews() {
    Schema schema = log.getSchema();
    return schema.views().stream()
        .filter(view -> !schema.isRetired(view.id()) && !view.name().contains("."))
        .toList();
  }

  private void checkViews() {
    Schema schema = log.getSchema();
    listPresentViews().stream()
        .filter(RandomDdlTest::readsProducts)
        .forEach(
            view -> productLineageNumbers.add(getDefinition(view.declaration()).lineageNumber()));
    Map<Integer, Definition> namedByLineage = new HashMap<>();
    for (View view : schema.namedViews()) {
      Definition definition = getDefinition(view.declaration());
      namedByLineage.put(definition.lineageNumber(), definition);
    }
    for (View view : schema.namedViews()) {
      int number = getDefinition(view.declaration()).number();
      assertThat(numbersByViewId.computeIfAbsent(view.id(), _ -> number)).isEqualTo(number);
      List<String> declaredNames = listColumnNames(view.declaration());
      assertThat(
              Stream.concat(
                  view.dimensions().stream().map(Column::name),
                  view.measures().stream().map(Measure::name)))
          .as("plan of %s", view)
          .containsExactlyInAnyOrderElementsOf(declaredNames);
      assertThat(columnNamesByNumber.computeIfAbsent(number, _ -> declaredNames))
          .as("columns of %s", view)
          .isEqualTo(declaredNames);

      // Only a parent that has failed can make a view unreadable.
      boolean isOrphan = false;
      for (Definition ancestor : listAncestors(view.declaration())) {
        Definition named = namedByLineage.get(ancestor.lineageNumber());
        isOrphan |= named == null || (hasFailed(ancestor) && !named.equals(ancestor));
        if (!isOrphan) {
          assertThat(ancestor).as("parent of %s", view).isEqualTo(named);
        }
      }
      boolean isRefused = schema.findDefect(view) != null;
      assertThat(isRefused).as("refusal of %s", view).isEqualTo(isOrphan);

      if (schema.getGrant(view) == Grant.OWN_ROWS) {
        checkIsolation(schema, view);
      }
    }
  }

  private static boolean readsProducts(View view) {
    return view.tables().stream().anyMatch(table -> table.name().equals("products"));
  }

  /** No token reads a view whose products have its dimension, or the key of a table that has it. */
  private void checkIsolation(Schema schema, View view) {
    assertThat(view.isIsolatedBy("seller_id") || view.isIsolatedBy("region"))
        .as("isolation of %s", view)
        .isTrue();
    ViewDefect defect = schema.findAnyDefect(view.id());
    if (defect != null && defect.kind() != ViewDefect.Kind.LOST_ISOLATION) {
      return;
    }
    Map.of("seller_id", List.of("seller_id", "listing_id"), "region", List.of("region"))
        .forEach(
            (dimension, columns) -> {
              Predicate<Schema> hasTie =
                  version ->
                      columns.stream()
                          .anyMatch(name -> version.tables().get(1).findColumnIndex(name) >= 0);
              boolean isExposed = readsProducts(view) && hasTie.test(schema);
              // A former tie, or one through offers, closes a dimension until the next GRANT.
              boolean mayBeClosed =
                  productLineageNumbers.contains(getDefinition(view.declaration()).lineageNumber())
                      && log.catalog.getVersions().schemas().stream()
                          .anyMatch(hasTie.or(version -> version.tables().size() > 4));
              if (view.isIsolatedBy(dimension) && (isExposed || !mayBeClosed)) {
                assertThat(schema.permitsSellerRead(view, dimension))
                    .as("a read of %s by %s", view, dimension)
                    .isEqualTo(!isExposed);
              }
            });
  }

  /** Returns whether a view of the definition failed while it had its name. */
  private boolean hasFailed(Definition definition) {
    return log.catalog.getVersions().history().backfills().values().stream()
        .filter(backfill -> backfill.failure() != null)
        .anyMatch(
            backfill -> numbersByViewId.getOrDefault(backfill.viewId(), -1) == definition.number());
  }

  private void checkPastGrants() {
    List<Schema> versions = log.catalog.getVersions().schemas();
    Schema latest = log.getSchema();
    for (Schema version : versions) {
      Schema past = version.withLastGrants(versions);
      for (View view : past.namedViews()) {
        Definition definition = getDefinition(view.declaration());
        Grant limit = requireNonNull(model.limitsByNumber.get(definition.number()));
        assertThat(past.getGrant(view))
            .as("grant of %s at version %d", view, version.version())
            .isLessThanOrEqualTo(limit);
        for (View present : latest.namedViews()) {
          if (definition.parentLineageNumber() == null
              && definition.equals(getDefinition(present.declaration()))) {
            assertThat(past.getGrant(view))
                .as("access to %s at version %d", view, version.version())
                .isEqualTo(latest.getGrant(present));
          }
        }
      }
    }
  }

  private List<Definition> listAncestors(ViewDeclaration declaration) {
    return declaration.parents().stream()
        .flatMap(
            parent ->
                Stream.concat(Stream.of(getDefinition(parent)), listAncestors(parent).stream()))
        .toList();
  }

  private Definition getDefinition(ViewDeclaration declaration) {
    int number = Integer.parseInt(listColumnNames(declaration).getLast().substring(1));
    return requireNonNull(model.definitionsByNumber.get(number));
  }

  private static List<String> listColumnNames(ViewDeclaration declaration) {
    return declaration.relation().columns().stream().map(Column::name).toList();
  }
}
