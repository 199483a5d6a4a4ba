package io.snaproll.tool.cli;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "upgrade",
    description = "Raises the lake's feature level, once every node runs the later release.")
final class UpgradeCommand extends BaseCommand {
  record Upgrade(int previousFeatureLevel, int featureLevel) {}

  @Mixin private final UrlOption urlOption = new UrlOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Upgrade upgrade =
        urlOption.createClient().callJson("POST", "/v1/upgrade", Map.of(), Upgrade.class);
    getOut()
        .println(
            upgrade.featureLevel() > upgrade.previousFeatureLevel()
                ? "Raised the feature level from %d to %d."
                    .formatted(upgrade.previousFeatureLevel(), upgrade.featureLevel())
                : "The feature level is %d, and no node supports a higher one."
                    .formatted(upgrade.featureLevel()));
    return 0;
  }
}
