package io.snaproll.bench;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options that every process of a distributed run takes. */
@SuppressWarnings("NullAway.Init")
final class GeneratorOptions {
  @Option(names = "--url", split = ",", required = true, description = "The serving nodes.")
  List<URI> servingUrls;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      required = true,
      description = "The recording to create.")
  private Path outputFile;

  @Mixin final MarketplaceOptions marketplaceOptions = new MarketplaceOptions();

  Marketplace.Definition createDefinition(CommandSpec spec) {
    Main.requireOption(
        spec,
        spec.commandLine().getParseResult().hasMatchedOption("--seed"),
        "--seed is required, and must be the same in every process of a run");
    return marketplaceOptions.createDefinition(spec);
  }

  Recording createRecording(Marketplace.Definition definition) {
    return new Recording(outputFile, definition);
  }
}
