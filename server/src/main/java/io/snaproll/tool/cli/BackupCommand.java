package io.snaproll.tool.cli;

import io.snaproll.store.ObjectStores;
import io.snaproll.tool.backup.BackupWriter;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description =
        "Copies a lake's newest snapshot while its cluster runs; a rerun copies what is new.")
@SuppressWarnings("NullAway.Init")
final class BackupCommand extends BaseCommand {
  @Mixin private final LakeOption lakeOption = new LakeOption();

  @Option(
      names = "--to",
      paramLabel = "URI",
      required = true,
      description = "Directory or s3://bucket/prefix: empty, or an earlier backup of this lake.")
  private String targetUri;

  @Override
  public Integer call() throws IOException {
    BackupWriter writer =
        new BackupWriter(
            lakeOption.openLake(),
            ObjectStores.create(LakeOption.checkUri("--to", targetUri)),
            getErr());
    getOut().println(writer.writeBackup());
    return 0;
  }
}
