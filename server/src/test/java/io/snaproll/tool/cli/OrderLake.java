package io.snaproll.tool.cli;

import io.snaproll.tool.verify.LakeBuilder;
import java.io.IOException;
import java.nio.file.Path;

/** A lake of 3 snapshots, with one order in a packed file and one in a small file. */
final class OrderLake {
  private OrderLake() {}

  static Path createLake(Path directory) throws IOException {
    LakeBuilder builder =
        new LakeBuilder(
            directory,
            """
            CREATE TABLE orders (id BIGINT PRIMARY KEY, version BIGINT NOT NULL, cents BIGINT)
            WITH (version_column = 'version');
            """);
    builder.commitEvents("{\"id\":1,\"version\":1,\"cents\":123456789}");
    builder.commitPack();
    builder.commitEvents("{\"id\":2,\"version\":1,\"cents\":987654321}");
    return directory;
  }
}
