package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.snaproll.lake.Lake;
import io.snaproll.lake.LakeConfig;
import io.snaproll.schema.SchemaDefinition;
import io.snaproll.store.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

final class CommandLineTest {
  private static final Path MARKETPLACE = Path.of("../examples/marketplace.sql");

  @TempDir Path directory;

  @Test
  void initStoresTheDefaults() throws IOException {
    runCommand("init", "--lake", directory, "--schema", MARKETPLACE).requireSuccess();
    LakeConfig config = loadConfig(directory);
    assertThat(config)
        .isEqualTo(
            new LakeConfig(
                config.lakeId(),
                config.createTimeMillis(),
                config.schema(),
                64,
                LakeConfig.ALL_REPLICAS,
                12,
                60_000,
                3_600_000,
                "UTC",
                35));
    runCommand("init", "--lake", directory, "--schema", MARKETPLACE)
        .requireError("already holds a lake");
  }

  @Test
  void clusterAcceptsTheExampleForALakeOfRelease1() throws IOException {
    String ddl = Files.readString(MARKETPLACE).replaceAll("(?m)^GRANT .*$", "");
    for (int ddlVersion : List.of(1, 2)) {
      Path root = directory.resolve("version-" + ddlVersion);
      var schema =
          new SchemaDefinition(
              ddl, SchemaDefinition.capture(ddl).zones(), ddlVersion, null, Map.of());
      Lake.create(
          ObjectStores.create(root.resolve("lake").toString()),
          new LakeConfig("lake", 0, schema, 1, 1, 1, 1_000, 1_000, "UTC", 0));
      // The schema is checked before the settings, so no node starts.
      runCommand("cluster", "--dir", root, "--schema", MARKETPLACE, "--shards=2")
          .requireError(ddlVersion == 1 ? "--shards 2 differs" : "differs from the schema");
    }
  }

  @Test
  void initStoresItsOptions() throws IOException {
    runLine(
            "init --lake LAKE --schema SCHEMA --shards 8 --replicas 2 --buckets 3"
                + " --snapshot-retention 500ms --replaced-file-grace 10m"
                + " --daily-tag-zone Asia/Tokyo --daily-tag-count 0")
        .requireSuccess();
    LakeConfig config = loadConfig(directory.resolve("lake"));
    assertThat(config)
        .isEqualTo(
            new LakeConfig(
                config.lakeId(),
                config.createTimeMillis(),
                config.schema(),
                8,
                2,
                3,
                500,
                600_000,
                "Asia/Tokyo",
                0));
  }

  @Test
  void initAcceptsAByteOrderMarkAndCrLf() throws IOException {
    String ddl = Files.readString(MARKETPLACE);
    Path file = Files.writeString(directory.resolve("a.sql"), "\uFEFF" + ddl.replace("\n", "\r\n"));
    runCommand("init", "--lake", directory, "--schema", file).requireSuccess();
    assertThat(loadConfig(directory).schema().ddl()).isEqualTo(ddl);
  }

  @Test
  void refusedSchemaLeavesNothing() throws IOException {
    String ddl = Files.readString(MARKETPLACE).replace("SUM(refund_cents)", "STDDEV(refund_cents)");
    Path file = Files.writeString(directory.resolve("a.sql"), ddl);
    runCommand("init", "--lake", directory.resolve("lake"), "--schema", file)
        .requireError("STDDEV");
    assertThat(directory.resolve("lake")).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          init --lake LAKE                                          | --schema
          init --lake LAKE --schema DIR/none.sql                    | none.sql is not a readable file
          init --lake LAKE --schema SCHEMA --shards 0               | --shards 0 must be from 1
          init --lake LAKE --schema SCHEMA --buckets 999            | --buckets 999
          init --lake LAKE --schema SCHEMA --replicas some          | --replicas some
          init --lake LAKE --schema SCHEMA --replicas 0             | --replicas 0
          init --lake LAKE --schema SCHEMA --snapshot-retention 60  | is not a duration
          init --lake LAKE --schema SCHEMA --snapshot-retention 0s  | --snapshot-retention 0ms
          init --lake LAKE --schema SCHEMA --daily-tag-zone Mars    | --daily-tag-zone Mars
          init --lake LAKE --schema SCHEMA --daily-tag-count -1     | --daily-tag-count -1
          node --lake LAKE --data-dir DIR --port 1 --node-id a/b    | --node-id 'a/b'
          node --lake LAKE --data-dir DIR --port 65535 --node-id a  | --port 65535
          node --lake LAKE --data-dir DIR --port 1 --node-id a --host 0.0.0.0 | not a loopback
          node --lake LAKE --data-dir DIR --port 1 --node-id a --roles cache  | cache
          node --lake LAKE --data-dir DIR --port 1 --node-id a      | lake
          node --lake LAKE --data-dir DIR --port 1 --node-id a --secret-file DIR/none | --secret-file
          node --lake LAKE --data-dir DIR --port 1 --node-id a --tls-cert DIR/none | --tls-key
          cluster --dir DIR --host 0.0.0.0                          | not a loopback
          cluster --dir DIR --tls-cert DIR/a --tls-key DIR/b        | cannot read --tls-cert
          token --secret-file DIR/none --role admin                 | --secret-file
          token --secret-file DIR/none --role seller                | needs a filter
          token --secret-file DIR/none --role seller --filter 42    | filter '42'
          token --secret-file DIR/none --role admin --filter a=1    | needs role seller
          token --secret-file DIR/none --role admin --ttl 0s        | --ttl 0ms
          cluster --dir DIR --nodes 0                               | --nodes 0
          cluster --dir DIR --port 65520                            | --port 65520
          status --url nowhere                                      | --url 'nowhere'
          verify --lake LAKE                                        | --url
          duckdb-view --lake LAKE --table orders                    | lake
          inspect                                                   | inspect
          """)
  void badInputIsOneLineAndWritesNothing(String line, String expectedMessage) {
    CommandResult result = runLine(line);
    result.requireError(expectedMessage);
    assertThat(result.err()).hasLineCount(1);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          duckdb-view --lake LAKE --table order                     | the tables are [orders, refunds]
          duckdb-view --lake LAKE --table orders --snapshot 1       | the newest is 0
          duckdb-view --lake LAKE --table orders --snapshot -1      | --snapshot -1
          duckdb-view --lake LAKE --table orders --tag q1           | --tag 'q1' does not exist
          duckdb-view --lake LAKE --table orders --tag a --snapshot 0 | exclude each other
          cluster --dir DIR --schema ../examples/metering.sql       | differs from the schema
          cluster --dir DIR --schema SCHEMA --replicas 2            | --replicas 2 differs from the all
          """)
  void refusesWhatTheLakeDoesNotHave(String line, String expectedMessage) {
    runLine("init --lake LAKE --schema SCHEMA").requireSuccess();
    runLine(line).requireError(expectedMessage);
  }

  @Test
  void helpListsEveryCommand() {
    assertThat(runCommand().requireSuccess())
        .contains("init", "node", "cluster", "status", "verify", "duckdb-view", "bench", "demo");
  }

  @Test
  void manualListsExactlyTheOptionsOfEachCommand() throws IOException {
    List<String> sections =
        Splitter.on("\n## ").splitToList(Files.readString(Path.of("../docs/commands.md")));
    Pattern optionRow = Pattern.compile("^\\| `(--[a-z-]+)", Pattern.MULTILINE);
    for (CommandLine command : Main.createCommandLine().getSubcommands().values()) {
      String name = command.getCommandName();
      String section = findSection(sections, name);
      if (section.contains("(#lake-settings)")) {
        section += findSection(sections, "Lake settings");
      }
      if (section.contains("(#listener-options)")) {
        section += findSection(sections, "Listener options");
      }
      assertThat(optionRow.matcher(section).results().map(match -> match.group(1)))
          .as(name)
          .containsExactlyInAnyOrderElementsOf(
              command.getCommandSpec().options().stream()
                  .filter(option -> !option.usageHelp() && !option.hidden())
                  .map(OptionSpec::longestName)
                  .toList());
    }
  }

  private static String findSection(List<String> sections, String title) {
    return sections.stream().filter(text -> text.startsWith(title + "\n")).findFirst().orElse("");
  }

  private CommandResult runLine(String line) {
    return runCommand(
        Splitter.on(' ')
            .splitToStream(line)
            .map(word -> word.replace("SCHEMA", MARKETPLACE.toString()).replace("LAKE", "DIR/lake"))
            .map(word -> word.replace("DIR", directory.toString()))
            .toArray());
  }

  private static LakeConfig loadConfig(Path lakeDirectory) throws IOException {
    return Lake.open(ObjectStores.open(lakeDirectory.toString())).config();
  }
}
