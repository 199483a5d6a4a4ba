package io.snaproll;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noFields;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.snaproll.cluster.Cluster;
import io.snaproll.ingest.IngestService;
import io.snaproll.query.execute.PointQuery;
import io.snaproll.query.execute.ShardSet;
import io.snaproll.query.plan.QueryParser;
import io.snaproll.sql.value.Floats;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.constantpool.NameAndTypeEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keeps dependencies pointing one way, the recompute independent, and money exact. */
final class ArchitectureTest {
  /** A package may depend only on those of earlier layers. */
  private static final List<Set<String>> LAYERS =
      List.of(
          Set.of("common"),
          Set.of("runtime"),
          Set.of("schema", "store"),
          Set.of("access"),
          Set.of("change", "lake", "tool.client"),
          Set.of("cluster", "dataflow", "lake.datafile", "rollup", "tool.verify"),
          Set.of("lake.iceberg", "ingest", "lake.maintenance", "merge", "query.plan"),
          Set.of("ingest.load", "query.execute"),
          Set.of("query.format"),
          Set.of("ingest.kafka", "ingest.source", "tool.load", "rollup.replica"),
          Set.of("query.coordinate", "tool.backup"),
          Set.of("export", "query.push", "sql"),
          Set.of("api.postgres", "node"),
          Set.of("api.http"),
          Set.of("node.process"),
          Set.of("tool.cli"));

  private static final Set<String> EXACT_PACKAGES =
      Set.of("schema", "change", "dataflow", "merge", "rollup", "sql", "api.postgres");
  private static final Pattern FLOATING_OPCODE =
      Pattern.compile("[DF](A?LOAD|A?STORE|CONST|ADD|SUB|MUL|DIV|REM|NEG|CMP|RETURN|2).*|.2[DF]");
  private static final Pattern FLOATING_DESCRIPTOR =
      Pattern.compile("([^L]|L[^;]*;)*?([DF]|Ljava/lang/(Double|Float);).*");
  private static final String ROOT = "io.snaproll.";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.snaproll");

  @Test
  void packagesDependOnlyOnEarlierLayers() {
    for (JavaClass origin : CLASSES) {
      int layerIndex = findLayerIndex(origin);
      assertThat(origin.getDirectDependenciesFromSelf())
          .filteredOn(dependency -> dependency.getTargetClass().getPackageName().startsWith(ROOT))
          .filteredOn(
              dependency ->
                  !findLayerPackage(dependency.getTargetClass()).equals(findLayerPackage(origin)))
          .allMatch(dependency -> findLayerIndex(dependency.getTargetClass()) < layerIndex);
    }
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.snaproll.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void verifySharesNoCodeWithTheServingPath() {
    noClasses()
        .that()
        .resideInAPackage("io.snaproll.tool.verify..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "io.snaproll.change..",
            "io.snaproll.lake.datafile..",
            "io.snaproll.merge..",
            "io.snaproll.rollup..",
            "io.snaproll.query..")
        .check(CLASSES);
  }

  /** A new protocol cannot forget the caller, because these are its only ways to the data. */
  @Test
  void protocolsReachQueriesAndCommitsOnlyWithACaller() {
    noClasses()
        .that()
        .resideOutsideOfPackages("io.snaproll.query..", "io.snaproll.rollup.replica..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(QueryParser.class, PointQuery.class, ShardSet.class)
        .check(CLASSES);
    noClasses()
        .that()
        .doNotHaveSimpleName("IngestPath")
        .should()
        .callMethodWhere(target(name("submit")).and(target(owner(type(IngestService.class)))))
        .check(CLASSES);
  }

  /** Every other class gets the parts that it uses, so its constructor shows its dependencies. */
  @Test
  void onlyAssemblyCodeKnowsTheCluster() {
    String nodeAssembly = "io.snaproll.(node..*|cluster.Cluster|api.http.NodeMetrics)";
    String roleAssembly =
        ".*\\.((Ingest|Merge|Serve|Sql)Service|MergeContext|Maintenance|ApiRouter)";
    noClasses()
        .that()
        .haveNameNotMatching(nodeAssembly + "|" + roleAssembly)
        .should()
        .dependOnClassesThat(type(Cluster.class))
        .check(CLASSES);
    noFields()
        .that()
        .areDeclaredInClassesThat()
        .haveNameNotMatching(nodeAssembly)
        .should()
        .haveRawType(Cluster.class)
        .check(CLASSES);
  }

  /** They throw unchecked exceptions, which stop a node. The two classes convert those. */
  @Test
  void directoriesAreNotListedLazily() {
    noClasses()
        .that()
        .haveNameNotMatching(".*\\.(DirectoryStore|PostgresBinaries)")
        .and()
        .resideOutsideOfPackage(ROOT + "tool..")
        .should()
        .callMethodWhere(
            target(nameMatching("newDirectoryStream|list|walk|find|lines"))
                .and(target(owner(type(Files.class)))))
        .check(CLASSES);
  }

  @Test
  void valuesNeverPassThroughFloatingPoint() throws IOException {
    assertThat(listFloatingPointUses(CLASSES.get("io.snaproll.tool.cli.LocalCluster")))
        .isNotEmpty();
    for (JavaClass type : CLASSES) {
      // The fraction of a percentile, and a value that a statement casts to double precision.
      if (EXACT_PACKAGES.contains(findLayerPackage(type)) && !type.isEquivalentTo(Floats.class)) {
        assertThat(listFloatingPointUses(type)).as(type.getName()).isEmpty();
      }
    }
  }

  /** Reads the bytecode, because ArchUnit sees neither local variables nor arithmetic. */
  private static List<String> listFloatingPointUses(JavaClass type) throws IOException {
    ClassModel model;
    try (InputStream input = type.getSource().orElseThrow().getUri().toURL().openStream()) {
      model = ClassFile.of().parse(input.readAllBytes());
    }
    List<String> uses = new ArrayList<>();
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof NameAndTypeEntry member
          && FLOATING_DESCRIPTOR.matcher(member.type()).matches()) {
        uses.add(member.name() + " " + member.type());
      }
    }
    model.methods().stream()
        .flatMap(method -> method.code().stream())
        .flatMap(code -> code.elementStream())
        .filter(Instruction.class::isInstance)
        .map(element -> ((Instruction) element).opcode().name())
        .filter(FLOATING_OPCODE.asMatchPredicate())
        .forEach(uses::add);
    return uses;
  }

  /** Returns the innermost package of {@code type} that has a layer. */
  private static String findLayerPackage(JavaClass type) {
    return LAYERS.stream()
        .flatMap(Set::stream)
        .filter(name -> (type.getPackageName() + ".").startsWith(ROOT + name + "."))
        .max(Comparator.comparingInt(String::length))
        .orElseThrow(() -> new AssertionError(type.getName() + " is in no layer"));
  }

  private static int findLayerIndex(JavaClass type) {
    return IntStream.range(0, LAYERS.size())
        .filter(index -> LAYERS.get(index).contains(findLayerPackage(type)))
        .findFirst()
        .orElseThrow(() -> new AssertionError(type.getName() + " is in no layer"));
  }
}
