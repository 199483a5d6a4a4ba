package io.snaproll.tool.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.snaproll.ingest.kafka.KafkaSettings;
import io.snaproll.ingest.kafka.KafkaSettings.Format;
import io.snaproll.ingest.kafka.RowDecoder;
import io.snaproll.ingest.kafka.SchemaRegistry;
import io.snaproll.ingest.parse.ParseOptions;
import io.snaproll.ingest.parse.Utf8Input;
import io.snaproll.ingest.parse.ValueFormat;
import io.snaproll.ingest.parse.ValueFormat.EpochUnit;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of Kafka ingest. */
final class KafkaOptions {
  private static final Pattern MAPPING = Pattern.compile("([\\w.-]+)=(\\w+)");
  private static final Pattern FIELD_MAPPING =
      Pattern.compile("([\\w.-]+):(\\w+)=([^.]+(?:\\.[^.]+)*)");

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka client properties, with at least bootstrap.servers.")
  private @Nullable Path configFile;

  @Option(
      names = "--kafka-json",
      paramLabel = "TOPIC=TABLE",
      showDefaultValue = Visibility.NEVER,
      description = "Consumes a topic of JSON rows.")
  private List<String> jsonMappings = new ArrayList<>();

  @Option(
      names = "--kafka-avro",
      paramLabel = "TOPIC=TABLE",
      showDefaultValue = Visibility.NEVER,
      description = "Consumes a topic of Avro rows, whose schemas a registry has.")
  private List<String> avroMappings = new ArrayList<>();

  @Option(
      names = "--kafka-field",
      paramLabel = "TOPIC:COLUMN=PATH",
      showDefaultValue = Visibility.NEVER,
      description = "Takes a column of a topic's rows from a nested field, such as total.cents.")
  private List<String> fieldMappings = new ArrayList<>();

  @Option(
      names = "--kafka-optional-field",
      paramLabel = "TOPIC:COLUMN=PATH",
      showDefaultValue = Visibility.NEVER,
      description =
          "Like --kafka-field, for a path that a record may lack under --kafka-skip-unknown.")
  private List<String> optionalFieldMappings = new ArrayList<>();

  @Option(
      names = "--kafka-debezium",
      paramLabel = "TOPIC=TABLE",
      showDefaultValue = Visibility.NEVER,
      description = "Consumes a topic of Debezium envelopes.")
  private List<String> debeziumMappings = new ArrayList<>();

  @Option(
      names = "--kafka-offset-versions",
      paramLabel = "TOPIC",
      showDefaultValue = Visibility.NEVER,
      description =
          "Takes a Debezium topic's versions from its offsets; needs exactly-once support.")
  private List<String> topicsWithOffsetVersions = new ArrayList<>();

  @Option(
      names = "--kafka-dead-letter-topic",
      paramLabel = "TOPIC",
      description = "Takes invalid records, which otherwise stop their partition.")
  private @Nullable String deadLetterTopic;

  @Option(
      names = "--kafka-skip-unknown",
      paramLabel = "TOPIC",
      showDefaultValue = Visibility.NEVER,
      description = "Ignores the fields of a topic's rows that are not columns.")
  private List<String> topicsWithUnknownFields = new ArrayList<>();

  @Option(
      names = "--kafka-epoch-unit",
      paramLabel = "TOPIC=UNIT",
      showDefaultValue = Visibility.NEVER,
      description = "Unit of the times since 1970 in a topic's rows, such as milliseconds.")
  private Map<String, EpochUnit> epochUnitsByTopic = new HashMap<>();

  /** Returns null if no option is given. */
  @Nullable KafkaSettings loadSettings() throws IOException {
    Map<String, String> properties = configFile == null ? Map.of() : readProperties(configFile);
    SchemaRegistry registry = avroMappings.isEmpty() ? null : new SchemaRegistry(properties);
    Table<String, String, List<String>> paths =
        parseFieldMappings(Iterables.concat(fieldMappings, optionalFieldMappings));
    Map<String, KafkaSettings.Source> sources = new HashMap<>();
    Function<String, RowDecoder> json = topic -> createDecoder(null, topic, paths.row(topic));
    Function<String, RowDecoder> avro = topic -> createDecoder(registry, topic, paths.row(topic));
    jsonMappings.forEach(mapping -> addSource(sources, "--kafka-json", mapping, false, json));
    avroMappings.forEach(mapping -> addSource(sources, "--kafka-avro", mapping, false, avro));
    debeziumMappings.forEach(
        mapping -> addSource(sources, "--kafka-debezium", mapping, true, json));
    for (String topic :
        Iterables.concat(topicsWithUnknownFields, epochUnitsByTopic.keySet(), paths.rowKeySet())) {
      KafkaSettings.Source source = sources.get(topic);
      if (source == null || source.format() != Format.JSON) {
        throw new IllegalArgumentException(
            "--kafka-field, --kafka-skip-unknown and --kafka-epoch-unit need a topic of"
                + " --kafka-json or --kafka-avro, not "
                + topic);
      }
    }
    for (String topic : topicsWithOffsetVersions) {
      KafkaSettings.Source source = sources.get(topic);
      if (source == null || source.format() == Format.JSON) {
        throw new IllegalArgumentException(
            "--kafka-offset-versions needs a topic of --kafka-debezium, not " + topic);
      }
    }
    if (configFile == null && sources.isEmpty() && deadLetterTopic == null) {
      return null;
    }
    if (configFile == null || sources.isEmpty()) {
      throw new IllegalArgumentException(
          "Kafka ingest needs --kafka-config, and --kafka-json, --kafka-avro or --kafka-debezium");
    }
    return new KafkaSettings(properties, sources, deadLetterTopic);
  }

  private RowDecoder createDecoder(
      @Nullable SchemaRegistry registry, String topic, Map<String, List<String>> pathsByColumn) {
    return new RowDecoder(
        registry,
        Map.copyOf(pathsByColumn),
        Set.copyOf(parseFieldMappings(optionalFieldMappings).row(topic).keySet()),
        topicsWithUnknownFields.contains(topic));
  }

  private static Map<String, String> readProperties(Path file) throws IOException {
    Properties properties = new Properties();
    try (InputStream input = Files.newInputStream(file)) {
      properties.load(new InputStreamReader(Utf8Input.open(input), UTF_8));
    }
    return Maps.fromProperties(properties);
  }

  /** Returns the paths by topic and column. */
  private static Table<String, String, List<String>> parseFieldMappings(Iterable<String> mappings) {
    Table<String, String, List<String>> paths = HashBasedTable.create();
    for (String mapping : mappings) {
      Matcher matcher = FIELD_MAPPING.matcher(mapping);
      if (!matcher.matches() || paths.contains(matcher.group(1), matcher.group(2))) {
        throw new IllegalArgumentException(
            "--kafka-field '" + mapping + "' is not TOPIC:COLUMN=PATH, or repeats a column");
      }
      paths.put(matcher.group(1), matcher.group(2), Splitter.on('.').splitToList(matcher.group(3)));
    }
    return paths;
  }

  private void addSource(
      Map<String, KafkaSettings.Source> sources,
      String option,
      String mapping,
      boolean debezium,
      Function<String, RowDecoder> decoders) {
    Matcher matcher = MAPPING.matcher(mapping);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(option + " '" + mapping + "' is not TOPIC=TABLE");
    }
    String topic = matcher.group(1);
    ParseOptions options =
        new ParseOptions(
            new ValueFormat(null, null, epochUnitsByTopic.get(topic), null),
            topicsWithUnknownFields.contains(topic));
    Format debeziumFormat =
        topicsWithOffsetVersions.contains(topic)
            ? Format.DEBEZIUM_WITH_OFFSET_VERSIONS
            : Format.DEBEZIUM;
    Format format = debezium ? debeziumFormat : Format.JSON;
    if (sources.put(
            topic,
            new KafkaSettings.Source(matcher.group(2), format, options, decoders.apply(topic)))
        != null) {
      throw new IllegalArgumentException(option + " " + mapping + " repeats a topic");
    }
  }
}
