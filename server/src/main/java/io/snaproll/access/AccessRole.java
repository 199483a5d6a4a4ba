package io.snaproll.access;

import static io.snaproll.access.Permission.EXPLAIN;
import static io.snaproll.access.Permission.LIST_TAGS;
import static io.snaproll.access.Permission.PIN;
import static io.snaproll.access.Permission.QUERY;
import static io.snaproll.access.Permission.READ_CALLER;
import static io.snaproll.access.Permission.READ_METRICS;
import static io.snaproll.access.Permission.READ_ROWS;
import static io.snaproll.access.Permission.READ_SOURCES;
import static io.snaproll.access.Permission.READ_STATUS;
import static io.snaproll.access.Permission.WRITE_EVENTS;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** The role of a token. A new {@link Permission} belongs to ADMIN alone until it is listed here. */
public enum AccessRole {
  ADMIN(EnumSet.allOf(Permission.class)),
  WRITER(EnumSet.of(READ_CALLER, WRITE_EVENTS, READ_STATUS)),
  ANALYST(
      EnumSet.of(
          READ_CALLER,
          QUERY,
          READ_ROWS,
          EXPLAIN,
          PIN,
          LIST_TAGS,
          READ_STATUS,
          READ_METRICS,
          READ_SOURCES)),
  SELLER(EnumSet.of(READ_CALLER, QUERY, PIN)),
  METRICS(EnumSet.of(READ_CALLER, READ_METRICS));

  @SuppressWarnings("ImmutableEnumChecker") // Never modified.
  private final Set<Permission> permissions;

  AccessRole(Set<Permission> permissions) {
    this.permissions = permissions;
  }

  boolean grants(Permission permission) {
    return permissions.contains(permission);
  }

  /** Returns the name in tokens, options and messages. */
  public String wireName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
