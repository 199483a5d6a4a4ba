package io.snaproll.tool.cli;

import io.snaproll.lake.Lake;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Creates a lake.")
@SuppressWarnings("NullAway.Init")
final class InitCommand extends BaseCommand {
  @Mixin private final LakeOption lakeOption = new LakeOption();

  @Option(
      names = "--schema",
      paramLabel = "FILE",
      required = true,
      description = "CREATE TABLE and CREATE MATERIALIZED VIEW statements.")
  private Path schemaFile;

  @Mixin private final LakeSettings settings = new LakeSettings();

  @Override
  public Integer call() throws IOException {
    Lake lake =
        settings.createLake(
            lakeOption.getUri(), LakeSettings.readSchemaFile("--schema", schemaFile), getErr());
    getOut().println(describeNewLake(lake));
    return 0;
  }

  static String describeNewLake(Lake lake) {
    return "Created lake %s with tables %s and views %s; views granted to sellers: %s"
        .formatted(
            lake.store().locate(""),
            lake.schema().tables(),
            lake.schema().namedViews(),
            lake.schema().sellerViews());
  }
}
