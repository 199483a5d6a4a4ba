package io.snaproll.tool.cli;

import io.snaproll.ingest.source.ConnectionSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The {@code --connection} option. */
final class ConnectionOptions {
  @Option(
      names = "--connection",
      paramLabel = "NAME=FILE",
      description =
          "Properties file with the url, user and password of a CONNECTION of CREATE SOURCE."
              + " Repeatable.")
  private List<String> values = new ArrayList<>();

  /** Returns the connections by name, in any case. No error quotes a value, which may be a URL. */
  Map<String, ConnectionSettings> loadSettings() throws IOException {
    Map<String, ConnectionSettings> settingsByName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String value : values) {
      if (!value.matches("[A-Za-z]\\w*=(?!jdbc:)(?!.*://).+")) {
        throw new IllegalArgumentException(
            "--connection must be NAME=FILE, where FILE has the url, user and password");
      }
      String[] parts = value.split("=", 2);
      if (settingsByName.put(parts[0], ConnectionSettings.load(Path.of(parts[1]))) != null) {
        throw new IllegalArgumentException("--connection names " + parts[0] + " twice");
      }
    }
    return settingsByName;
  }

  /** Validates the files, and returns the option for a node that this process starts. */
  List<String> formatArguments() throws IOException {
    var _ = loadSettings();
    return values.stream().map(value -> "--connection=" + value).toList();
  }
}
