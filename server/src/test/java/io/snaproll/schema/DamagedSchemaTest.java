package io.snaproll.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import io.snaproll.common.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays histories that release 4 stored, and finds and repairs their wrong views. */
class DamagedSchemaTest {
  private final List<Schema> versions = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void findsViewsWithEachOthersPlans(int ddlVersion) throws IOException {
    replayHistory("exchanged-plans");
    assertThat(listDefects(versions.get(1))).isEmpty();
    assertThat(listDefects(versions.getLast()))
        .containsExactlyInAnyOrder("revenue FOREIGN_PLAN", "fees FOREIGN_PLAN");

    applyChange("REFRESH MATERIALIZED VIEW revenue; REFRESH MATERIALIZED VIEW fees", ddlVersion);

    assertThat(listDefects(versions.getLast())).isEmpty();
    assertThat(versions.getLast().viewSet().views()).allMatch(PlanSignature::hasOwnPlan);
  }

  @Test
  void findsViewsOverARejectedDefinition() throws IOException {
    replayHistory("rejected-parent");
    assertThat(versions.get(1).listDefects()).hasSize(2).allMatch(ViewDefect::isTemporary);
    List<String> defects = List.of("total OBSOLETE_PARENT", "doubled OBSOLETE_PARENT");
    assertThat(listDefects(versions.getLast())).isEqualTo(defects);
    assertThatThrownBy(() -> applyChange("CREATE VIEW v AS SELECT MAX(cents) AS n FROM total", 3))
        .hasMessageContaining("a definition of view revenue that has failed or was replaced");

    String rebuild = "REFRESH MATERIALIZED VIEW total; REFRESH MATERIALIZED VIEW doubled";
    applyChange(rebuild, 3);
    assertThat(listDefects(versions.getLast())).isEqualTo(defects);
    applyChange(rebuild, 4);
    assertThat(listDefects(versions.getLast())).isEmpty();
  }

  @Test
  void aNewDefinitionRepairsAViewAndItsDependantsAtFeatureLevel4() throws IOException {
    replayHistory("rejected-parent");

    applyChange(
        "CREATE OR REPLACE VIEW total AS SELECT seller_id, SUM(cents) AS cents FROM revenue GROUP"
            + " BY 1",
        3);

    assertThat(listDefects(versions.getLast())).isEmpty();
  }

  @Test
  void findsAGrantedViewThatARebuildHasClosed() throws IOException {
    replayHistory("lost-isolation");
    assertThat(listDefects(versions.getLast())).containsExactly("sales LOST_ISOLATION");

    applyChange(
        """
        ALTER TABLE offers RENAME seller_id TO other;
        REFRESH MATERIALIZED VIEW sales;
        ALTER TABLE offers RENAME other TO seller_id;
        """,
        3);

    assertThat(listDefects(versions.getLast())).isEmpty();
    assertThat(versions.getLast().findView("sales").orElseThrow().isIsolatedBy("seller_id"))
        .isTrue();
  }

  private void replayHistory(String name) throws IOException {
    byte[] json = Resources.toByteArray(Resources.getResource(getClass(), name + ".json"));
    for (SchemaDefinition definition : Json.MAPPER.readValue(json, SchemaDefinition[].class)) {
      versions.add(
          versions.isEmpty() ? definition.compile() : definition.compileChange(versions.getLast()));
    }
  }

  /** Applies the DDL, and then the switch of its replacements. */
  private void applyChange(String ddl, int ddlVersion) {
    Schema base = versions.getLast();
    Schema changed = SchemaDefinition.capture(base, ddl, ddlVersion).compileChange(base);
    List<View> replacements =
        changed.views().stream().filter(view -> changed.isReplacement(view.id())).toList();
    var change =
        new ViewSwitch(
            replacements.stream().map(View::id).toList(),
            replacements.stream()
                .map(view -> base.findView(view.name()).orElseThrow().id())
                .toList(),
            List.of());
    versions.add(changed);
    versions.add(SchemaDefinition.ofSwitch("", change).compileChange(changed));
  }

  private static List<String> listDefects(Schema schema) {
    return schema.listDefects().stream()
        .map(defect -> schema.findView(defect.viewId()).orElseThrow() + " " + defect.kind())
        .toList();
  }
}
