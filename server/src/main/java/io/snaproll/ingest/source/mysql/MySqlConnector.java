package io.snaproll.ingest.source.mysql;

import io.snaproll.ingest.source.ChangeStream;
import io.snaproll.ingest.source.SourceConnector;
import io.snaproll.ingest.source.SourceSettings;
import io.snaproll.ingest.source.SourceSnapshot;
import java.io.IOException;

/**
 * Follows MySQL through its row-based binlog. It takes no lock that blocks a writer and creates
 * nothing on the server, so generations need no resources and a stale reader does no harm.
 */
public final class MySqlConnector implements SourceConnector {
  private final SourceSettings settings;
  private final MySqlUrl url;
  private final MySqlClient client;

  public MySqlConnector(SourceSettings settings) {
    this.settings = settings;
    url = new MySqlUrl(settings.connection());
    client = new MySqlClient(url);
  }

  @Override
  public void validate() throws IOException {
    Session session = openSession();
    try (var _ = session.connection()) {
      session.catalog().checkCopySettings();
      session.readTables();
      StoredPrograms.checkPrograms(session);
    }
  }

  @Override
  public SourceSnapshot openSnapshot(long generation) throws IOException {
    return openTemporarySnapshot();
  }

  @Override
  public SourceSnapshot openTemporarySnapshot() throws IOException {
    return MySqlSnapshot.openSnapshot(openSession(), settings.droppedPartitionPolicy());
  }

  @Override
  public ChangeStream openStream(long generation, String position) throws IOException {
    Session session = openSession();
    session.catalog().checkStreamSettings();
    return new MySqlStream(
        session, settings.droppedPartitionPolicy(), MySqlPosition.parsePosition(position));
  }

  @Override
  public void dropResources(long generation) {}

  @Override
  public void close() {
    client.close();
  }

  private Session openSession() throws IOException {
    return Session.openSession(client, url.getDatabase(), settings.tables());
  }
}
