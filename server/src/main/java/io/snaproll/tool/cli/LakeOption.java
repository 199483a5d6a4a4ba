package io.snaproll.tool.cli;

import io.snaproll.lake.Lake;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import picocli.CommandLine.Option;

/** The {@code --lake} option. */
@SuppressWarnings("NullAway.Init")
final class LakeOption {
  @Option(
      names = "--lake",
      paramLabel = "URI",
      required = true,
      description = "Lake directory, or s3://bucket/prefix.")
  private String uri;

  String getUri() {
    return checkUri("--lake", uri);
  }

  static String checkUri(String option, String uri) {
    // An unset shell variable must not select the working directory.
    if (uri.isBlank()) {
      throw new IllegalArgumentException(option + " must not be empty");
    }
    return uri;
  }

  Lake openLake() throws IOException {
    return Lake.open(ObjectStores.open(getUri()));
  }
}
