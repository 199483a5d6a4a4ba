package io.snaproll.acceptance.source;

import java.io.IOException;

final class PostgresContractTest extends SourceContract {
  @Override
  SourceDatabase createDatabase() throws IOException {
    return PostgresFixture.createDatabase();
  }

  @Override
  void detachReplica() {
    ((PostgresDatabase) database).changeSetting("synchronized_standby_slots", "");
    super.detachReplica();
  }
}
