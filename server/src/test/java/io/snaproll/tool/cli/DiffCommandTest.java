package io.snaproll.tool.cli;

import static io.snaproll.tool.cli.CommandResult.runCommand;

import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiffCommandTest {
  private static final String DDL =
      "CREATE TABLE t (id BIGINT PRIMARY KEY, version BIGINT NOT NULL)"
          + " WITH (version_column = 'version');";

  @Test
  void refusesTwoTablesOfOneName(@TempDir Path lake) throws IOException {
    LakeBuilder builder = new LakeBuilder(lake, DDL);
    long fromId = builder.commitEvents("{\"id\":1,\"version\":1}");
    long dropId = builder.commitChange("DROP TABLE t;" + DDL);

    runCommand("diff", "--lake", lake, "--table=t", "--from=" + fromId)
        .requireError("was dropped at snapshot " + dropId);
    runCommand("diff", "--lake", lake, "--table=t", "--from=0", "--to=" + (dropId - 1))
        .requireSuccess();
    runCommand("diff", "--lake", lake, "--table=t", "--from=" + dropId).requireSuccess();
  }
}
