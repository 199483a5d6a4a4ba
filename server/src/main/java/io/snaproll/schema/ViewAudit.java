package io.snaproll.schema;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the text of a stored view means in one schema: under this release's rules, and over the
 * views that have the names in that schema. It owes nothing to the view's copy of its parents.
 *
 * @param view the stored view, with that declaration
 * @param warnings the forms that the stored view computes by the rule of an earlier release
 * @param violations the reasons for which this release refuses the text. The declaration then is
 *     not known to have PostgreSQL's rows, or to keep units apart.
 */
public record ViewAudit(View view, List<String> warnings, List<String> violations) {
  /** {@code view} is one of the schema's named views. It blocks for a thread of its own. */
  public static ViewAudit auditView(Schema schema, View view) {
    if (view.findRowKey() != null) {
      return new ViewAudit(view, List.of(), List.of());
    }
    List<DeclaredView> namedViews = schema.viewSet().listNamedViews();
    DeclaredView declared =
        schema.viewSet().listMaintainedViews().stream()
            .filter(other -> other.id() == view.id())
            .findFirst()
            .orElseThrow();
    try {
      return CompilerThread.runCompiler(
          () -> {
            ViewDeclaration declaration = new Binder(namedViews).bindView(declared);
            View audited = view.withDeclaration(declaration);
            List<String> names =
                declaration.relation().columns().stream().map(Column::name).toList();
            if (!names.containsAll(view.listColumnNames())) {
              throw new SchemaException(
                  "it has the columns %s, but its text has %s"
                      .formatted(view.listColumnNames(), names));
            }
            List<String> violations =
                new ArrayList<>(declaration.listViolations(declared.source().createTermCompiler()));
            int unitIndex = audited.getDeclaredColumns().unitDimensionIndex();
            if (unitIndex >= 0
                && view.unitDimensionIndex() < 0
                && view.measures().stream().anyMatch(Measure::hasUnit)) {
              violations.add(
                  "its queries can add amounts of different units until REFRESH gives it the"
                      + " unit_column "
                      + view.dimensions().get(unitIndex).name());
            }
            return new ViewAudit(audited, view.declaration().formerRules(), violations);
          });
    } catch (SchemaException e) {
      return new ViewAudit(view, List.of(), List.of(String.valueOf(e.getMessage())));
    }
  }

  /** Binds each named view at most once. */
  private static final class Binder {
    private final List<DeclaredView> namedViews;
    private final Map<Integer, ViewDeclaration> declarationsById = new HashMap<>();
    private final Set<Integer> visitedIds = new HashSet<>();

    Binder(List<DeclaredView> namedViews) {
      this.namedViews = namedViews;
    }

    ViewDeclaration bindView(DeclaredView view) {
      if (visitedIds.add(view.id())) {
        ViewSource source = view.source();
        RelationBinder.Catalog catalog =
            new RelationBinder.Catalog() {
              @Override
              public @Nullable Table findTable(String name) {
                return source.inputs().findTable(name);
              }

              @Override
              public @Nullable ViewDeclaration findView(String name) {
                return source.inputs().views().stream()
                    .filter(copy -> copy.name().equalsIgnoreCase(name))
                    .findAny()
                    .map(copy -> bindView(getNamedView(copy)).withName(copy.name()))
                    .orElse(null);
              }
            };
        declarationsById.put(
            view.id(),
            source.bindDeclaration(
                view.name(), catalog, source.createTermCompiler().withoutFormerRules()));
      }
      ViewDeclaration declaration = declarationsById.get(view.id());
      if (declaration == null) {
        throw new SchemaException("view " + view + " depends on itself");
      }
      return declaration;
    }

    private DeclaredView getNamedView(DeclaredView copy) {
      return namedViews.stream()
          .filter(named -> named.lineageId() == copy.lineageId())
          .findFirst()
          .orElseThrow(() -> new SchemaException("it reads view " + copy + ", which is dropped"));
    }
  }
}
