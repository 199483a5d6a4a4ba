package io.snaproll.cluster;

/** A record that travels between nodes. Its class's simple name identifies it on the wire. */
public interface Message {
  /** Bulk messages use a connection of their own, so that they never delay the others. */
  default boolean usesBulkConnection() {
    return false;
  }

  /** Returns false only if the handler is safe for a sender that runs on a copy of the lake. */
  default boolean requiresSameStore() {
    return true;
  }
}
