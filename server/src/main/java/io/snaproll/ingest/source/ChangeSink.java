package io.snaproll.ingest.source;

/**
 * Receives the row changes of a transaction in the order of the log. It copies the rows, so a
 * connector reuses them. A call may block while rows are written to disk.
 *
 * <p>An <em>old row</em> has either all values or only the key, with the others omitted. It needs
 * all values if two rows can have the same key within a transaction, as with a deferrable key.
 */
public interface ChangeSink {
  /** The row has no omitted value. */
  void insertRow(SourceRow row);

  /**
   * An omitted value of {@code newRow} is unchanged. It is taken from {@code oldRow} if that has
   * it, and otherwise from the lake.
   */
  void updateRow(SourceRow oldRow, SourceRow newRow);

  /**
   * Like {@link #updateRow(SourceRow, SourceRow)}, if the log has no old row as the key is equal.
   */
  void updateRow(SourceRow newRow);

  void deleteRow(SourceRow oldRow);

  /**
   * Announces the changes of a table into which MySQL's foreign keys cascade. A key has one row at
   * a time, an update has all old values, and a deletion only the key. A deletion may be logged
   * twice. An update may have images from before a cascade into its row; its old row then differs
   * from the key's last one, and only a copy finds the right values.
   */
  default void expectCascades() {}
}
