package io.snaproll.acceptance.source;

import java.io.IOException;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(3)
final class MySqlContractTest extends SourceContract {
  @Override
  SourceDatabase createDatabase() throws IOException {
    return MySqlDatabase.createIfInstalled();
  }

  @Test
  void leavesDemotedPrimaryThatStaysConnected() {
    ((MySqlDatabase) database).switchOver();
    runTransactions(100);
    assertAllSnapshotsAreRight();
  }
}
