package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.TableMapping;
import io.snaproll.schema.DroppedPartitionPolicy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A connection with what was read about its server, which a failover may replace at any time. */
record Session(
    MySqlClient client,
    MySqlConnection connection,
    Catalog catalog,
    MappedTables tables,
    CharacterSets characterSets) {

  static Session openSession(
      MySqlClient client, String defaultDatabase, List<TableMapping> mappings) throws IOException {
    MySqlConnection connection = client.openConnection();
    Catalog catalog = new Catalog(connection);
    boolean ignoresCase = !catalog.getVariable("lower_case_table_names").equals("0");
    return new Session(
        client,
        connection,
        catalog,
        new MappedTables(mappings, defaultDatabase, ignoresCase),
        new CharacterSets(client, connection));
  }

  MySqlConnection openConnectionToSameServer() throws IOException {
    MySqlConnection other = client.openConnection();
    try {
      requireSameServer(other);
    } catch (IOException e) {
      other.close();
      throw e;
    }
    return other;
  }

  void requireSameServer(MySqlConnection other) throws IOException {
    String expectedUuid = catalog.getVariable("server_uuid");
    String uuid = other.queryValue("SELECT @@server_uuid");
    if (!uuid.equals(expectedUuid)) {
      throw new IOException(
          "the connection's url led to server %s, and now leads to %s"
              .formatted(expectedUuid, uuid));
    }
  }

  List<SourceTable> readTables() throws IOException {
    List<SourceTable> sourceTables = new ArrayList<>();
    for (TableMapping mapping : tables.listMappings()) {
      sourceTables.add(catalog.readTable(tables, mapping, characterSets));
    }
    return sourceTables;
  }

  TransactionReader createReader(
      BinlogReader binlog, DroppedPartitionPolicy partitionPolicy, MySqlPosition start) {
    return new TransactionReader(binlog, tables, characterSets, partitionPolicy, start);
  }
}
