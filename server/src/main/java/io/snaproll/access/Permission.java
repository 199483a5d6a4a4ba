package io.snaproll.access;

/** An operation that an {@link AccessRole} may be granted. */
public enum Permission {
  READ_CALLER("read its own role"),
  QUERY("query views"),
  READ_ROWS("read the rows of tables"),
  EXPLAIN("read the plans of views"),
  PIN("pin snapshots"),
  WRITE_EVENTS("write events"),
  LIST_TAGS("list tags"),
  READ_STATUS("read the cluster's status"),
  READ_METRICS("read metrics"),
  READ_SOURCES("read the state of sources"),
  ADMINISTER("administer the lake");

  final String description;

  Permission(String description) {
    this.description = description;
  }
}
