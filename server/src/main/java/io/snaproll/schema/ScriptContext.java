package io.snaproll.schema;

import io.snaproll.common.UpgradeMessage;

/**
 * What all statements of a DDL script share.
 *
 * @param isNew whether the DDL is validated, and must be within the {@link DdlLimits}. Stored DDL
 *     is known to be valid, so a view is parsed only when it is needed.
 * @param version that of the schema that the script leads to
 */
record ScriptContext(boolean isNew, int version, int ddlVersion, ZoneResolver zones) {
  /** Returns whether the script has the rules of feature level 5, both when new and in a replay. */
  boolean hasRelease5Rules() {
    return ddlVersion >= SchemaDefinition.RELEASE_5_DDL_VERSION;
  }

  /** Refuses new DDL with {@code operation}, which a node of release 4 would replay wrongly. */
  void requireRelease5Rules(String operation) {
    if (isNew && !hasRelease5Rules()) {
      throw new SchemaException(UpgradeMessage.formatRefusal(operation, 5));
    }
  }
}
