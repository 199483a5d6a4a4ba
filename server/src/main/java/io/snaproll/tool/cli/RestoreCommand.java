package io.snaproll.tool.cli;

import io.snaproll.store.ObjectStores;
import io.snaproll.tool.backup.Restorer;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "restore", description = "Creates a lake of its own from a backup.")
@SuppressWarnings("NullAway.Init")
final class RestoreCommand extends BaseCommand {
  @Option(
      names = "--from",
      paramLabel = "URI",
      required = true,
      description = "What `snaproll backup` wrote.")
  private String sourceUri;

  @Mixin private final LakeOption lakeOption = new LakeOption();

  @Override
  public Integer call() throws IOException {
    Restorer restorer =
        new Restorer(
            ObjectStores.open(LakeOption.checkUri("--from", sourceUri)),
            ObjectStores.create(lakeOption.getUri()),
            getErr());
    getOut().println(restorer.restoreLake());
    return 0;
  }
}
