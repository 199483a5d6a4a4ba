package io.snaproll.acceptance.join;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.snaproll.acceptance.source.PostgresDatabase;
import io.snaproll.acceptance.source.SourceDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Starts the PostgreSQL that holds {@link ReferenceDatabase}s. */
final class ReferenceServer {
  private ReferenceServer() {}

  /** Skips the test if PostgreSQL 18 is not installed. */
  static PostgresDatabase startServer() {
    assumeTrue(SourceDatabase.isInstalled("postgres", " 18"), "PostgreSQL 18 is not installed");
    try {
      PostgresDatabase server = new PostgresDatabase();
      server.startPrimary();
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
