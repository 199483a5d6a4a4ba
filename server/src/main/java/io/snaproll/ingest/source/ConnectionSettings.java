package io.snaproll.ingest.source;

/** The content of a file of {@code node --connection}. The URL may hold a credential too. */
public record ConnectionSettings(String url, String user, String password) {
  @Override
  public String toString() {
    return "ConnectionSettings[redacted]";
  }
}
