package io.snaproll.flink;

import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.apache.flink.api.common.JobID;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.configuration.CoreOptions;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.Schema;
import org.apache.flink.table.api.TableDescriptor;
import org.apache.flink.table.api.bridge.java.StreamStatementSet;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.table.catalog.GenericInMemoryCatalog;
import org.apache.flink.table.factories.Factory;
import org.apache.flink.table.functions.ScalarFunction;

/**
 * Runs one job that maintains every view of a script, in a cluster inside this process, which exits
 * when the job fails. Arguments: a directory with {@code views.sql} and {@code flink.properties},
 * which also gets the state and the results, and the port of the {@link Gateway}.
 */
public final class FlinkCluster {
  private FlinkCluster() {}

  public static void main(String[] arguments) {
    try {
      runJob(Path.of(arguments[0]), Integer.parseInt(arguments[1]));
    } catch (Exception e) {
      e.printStackTrace();
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }

  private static void runJob(Path directory, int port) throws Exception {
    Configuration configuration = readConfiguration(directory);
    var environment = StreamExecutionEnvironment.getExecutionEnvironment(configuration);
    defineJob(environment, configuration, directory);
    MiniCluster cluster =
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setCommonBindAddress("127.0.0.1")
                .setNumSlotsPerTaskManager(configuration.get(CoreOptions.DEFAULT_PARALLELISM))
                .build());
    cluster.start();
    JobID jobId = cluster.submitJob(environment.getStreamGraph().getJobGraph()).get().getJobID();
    new Gateway(() -> measureCheckpoint(cluster, jobId)).listen(port);
    cluster.requestJobResult(jobId).get().toJobExecutionResult(FlinkCluster.class.getClassLoader());
  }

  private static Configuration readConfiguration(Path directory) throws Exception {
    Properties properties = new Properties();
    properties.setProperty("io.tmp.dirs", directory.toString());
    properties.setProperty(
        "execution.checkpointing.dir", directory.resolve("checkpoints").toUri().toString());
    try (Reader reader = Files.newBufferedReader(directory.resolve("flink.properties"))) {
      properties.load(reader);
    }
    return ConfigurationUtils.createConfiguration(properties);
  }

  private static void defineJob(
      StreamExecutionEnvironment environment, Configuration configuration, Path directory)
      throws Exception {
    var settings = EnvironmentSettings.newInstance().withConfiguration(configuration).build();
    StreamTableEnvironment tables = StreamTableEnvironment.create(environment, settings);
    tables.registerCatalog(
        BenchConnector.NAME,
        new GenericInMemoryCatalog(BenchConnector.NAME) {
          @Override
          public Optional<Factory> getFactory() {
            return Optional.of(new BenchConnector(directory, environment.getParallelism()));
          }
        });
    tables.useCatalog(BenchConnector.NAME);
    tables.createTemporarySystemFunction("new_york_date", NewYorkDate.class);
    String script = Files.readString(directory.resolve("views.sql")).replaceAll("--.*", "");
    for (String statement : script.split(";")) {
      if (!statement.isBlank()) {
        tables.executeSql(statement);
      }
    }
    StreamStatementSet inserts = tables.createStatementSet();
    for (String view : List.of(tables.listViews())) {
      var rowType = tables.from(view).getResolvedSchema().toPhysicalRowDataType();
      tables.createTable(
          view + "_changes",
          TableDescriptor.forConnector(BenchConnector.NAME)
              .schema(Schema.newBuilder().fromRowDataType(rowType).build())
              .build());
      inserts.addInsert(view + "_changes", tables.from(view));
    }
    inserts.attachAsDataStream();
  }

  /** Takes a checkpoint, and returns its whole size in bytes. */
  private static long measureCheckpoint(MiniCluster cluster, JobID jobId) throws Exception {
    cluster.triggerCheckpoint(jobId).get();
    return cluster
        .getExecutionGraph(jobId)
        .get()
        .getCheckpointStatsSnapshot()
        .getHistory()
        .getLatestCompletedCheckpoint()
        .getStateSize();
  }

  /** Faster than CONVERT_TZ, which formats and parses text. */
  public static final class NewYorkDate extends ScalarFunction {
    private static final ZoneId ZONE = ZoneId.of("America/New_York");

    public LocalDate eval(Instant time) {
      return time.atZone(ZONE).toLocalDate();
    }
  }
}
