package io.snaproll.acceptance.source;

import java.io.IOException;

final class MySqlContractTest extends SourceContract {
  @Override
  SourceDatabase createDatabase() throws IOException {
    return MySqlDatabase.createIfInstalled();
  }
}
