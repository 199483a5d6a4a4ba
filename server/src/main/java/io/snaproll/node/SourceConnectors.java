package io.snaproll.node;

import io.snaproll.cluster.Cluster;
import io.snaproll.ingest.source.ConnectionSettings;
import io.snaproll.ingest.source.SourceConnector;
import io.snaproll.ingest.source.SourceLimits;
import io.snaproll.ingest.source.SourceService;
import io.snaproll.ingest.source.SourceSettings;
import io.snaproll.ingest.source.mysql.MySqlConnector;
import io.snaproll.ingest.source.postgres.PostgresConnector;
import io.snaproll.schema.SourceDeclaration.Database;
import java.util.Map;

/** Assembles the sources of a node, with the connector of each kind of database. */
public final class SourceConnectors {
  private SourceConnectors() {}

  public static SourceService createService(
      Node node, Map<String, ConnectionSettings> connections) {
    Cluster cluster = node.getCluster();
    return new SourceService(
        cluster.environment(),
        new NodeSourceLake(node),
        cluster.lake().config().lakeId(),
        connections,
        SourceConnectors::createConnector,
        schema -> SourceLimits.create(cluster.environment().heapBytes(), schema));
  }

  private static SourceConnector createConnector(Database database, SourceSettings settings) {
    return switch (database) {
      case POSTGRES -> new PostgresConnector(settings);
      case MYSQL -> new MySqlConnector(settings);
    };
  }
}
