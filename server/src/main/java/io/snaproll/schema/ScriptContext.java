package io.snaproll.schema;

/**
 * What all statements of a DDL script share.
 *
 * @param isNew whether the DDL is validated, and must be within the {@link DdlLimits}. Stored DDL
 *     is known to be valid, so a view is parsed only when it is needed.
 * @param version that of the schema that the script leads to
 */
record ScriptContext(boolean isNew, int version, int ddlVersion, ZoneResolver zones) {}
