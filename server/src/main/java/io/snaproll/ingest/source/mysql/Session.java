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
    String expectedUuid = catalog.getVariable("server_uuid");
    String uuid = other.queryValue("SELECT @@server_uuid");
    if (!uuid.equals(expectedUuid)) {
      other.close();
      throw new IOException(
          "the connection's url led to server %s and then to %s; it must lead to one at a time"
              .formatted(expectedUuid, uuid));
    }
    return other;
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
