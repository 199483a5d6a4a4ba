package io.snaproll.tool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import io.snaproll.lake.Lake;
import io.snaproll.node.process.ListenerSettings;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.schema.View;
import io.snaproll.schema.syntax.Lexer;
import io.snaproll.store.ObjectStore;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "cluster", description = "Runs local nodes, creating their lake if needed.")
@SuppressWarnings("NullAway.Init")
final class ClusterCommand extends BaseCommand {
  private static final int MAX_NODE_COUNT = 100;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Directory for the lake, the nodes' data and their logs.")
  private Path directory;

  @Option(names = "--nodes", paramLabel = "N", description = "Nodes to start.")
  private int nodeCount = 3;

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "HTTP port of the first node; the others follow in steps of 10.")
  private int firstPort = 8400;

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      description = "Schema of a new lake. Default: examples/marketplace.sql.")
  private @Nullable Path schemaFile;

  @Mixin private final ListenerOptions listenerOptions = new ListenerOptions();
  @Mixin private final ConnectionOptions connectionOptions = new ConnectionOptions();
  @Mixin private final LakeSettings settings = new LakeSettings();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (directory.toString().isBlank()) {
      throw new IllegalArgumentException("--dir must not be empty");
    }
    checkRange("--nodes", nodeCount, 1, MAX_NODE_COUNT);
    checkRange("--port", firstPort, 1, LocalCluster.computeMaxFirstPort(nodeCount));
    ListenerSettings listener = listenerOptions.loadSettings();
    List<String> arguments = new ArrayList<>(listenerOptions.formatArguments());
    arguments.addAll(connectionOptions.formatArguments());
    Path root = directory.toAbsolutePath().normalize();
    Path lakeDirectory = root.resolve("lake");
    prepareLake(lakeDirectory);
    try (var cluster = new LocalCluster(root, lakeDirectory, listener, getOut(), getErr())) {
      cluster.startNodes(nodeCount, firstPort, arguments);
      cluster.superviseNodes();
    }
    return 0;
  }

  private void prepareLake(Path lakeDirectory) throws IOException {
    ObjectStore store = ObjectStores.open(lakeDirectory.toString());
    if (!Files.isDirectory(lakeDirectory) || !Lake.exists(store)) {
      String ddl =
          schemaFile == null
              ? Resources.toString(Resources.getResource("marketplace.sql"), UTF_8)
              : LakeSettings.readSchemaFile("--schema", schemaFile);
      Lake lake = settings.createLake(lakeDirectory.toString(), ddl, getErr());
      getOut().println(InitCommand.describeNewLake(lake));
      return;
    }
    Lake lake = Lake.open(store);
    if (schemaFile != null
        && !isSameSchema(
            LakeSettings.readSchemaFile("--schema", schemaFile), lake.config().schema())) {
      throw new IllegalArgumentException(
          "--schema %s differs from the schema that lake %s was created with; omit it, and use `snaproll schema`"
              .formatted(schemaFile, lakeDirectory));
    }
    settings.checkMatches(lake, spec.commandLine().getParseResult());
  }

  /** Release 1 granted every view, so its lakes match a file that only adds those grants. */
  private static boolean isSameSchema(String ddl, SchemaDefinition stored) {
    return ddl.equals(stored.ddl())
        || (listDefinitions(ddl).equals(listDefinitions(stored.ddl()))
            && listGrantedViews(SchemaDefinition.capture(ddl)).equals(listGrantedViews(stored)));
  }

  private static List<String> listDefinitions(String ddl) {
    return Lexer.split(ddl).stream()
        .filter(statement -> !statement.tokens().getFirst().is("grant"))
        .map(
            statement ->
                statement.tokens().stream().map(statement::getSource).collect(joining(" ")))
        .toList();
  }

  private static List<String> listGrantedViews(SchemaDefinition definition) {
    return definition.compile().sellerViews().stream().map(View::name).toList();
  }
}
