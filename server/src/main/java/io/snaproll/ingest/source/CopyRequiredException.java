package io.snaproll.ingest.source;

/**
 * A routine change that the log does not show, such as an attached partition or a mapped column
 * that was added with a default. The source copies its tables again without an operator, and writes
 * the rows that differ.
 */
public final class CopyRequiredException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CopyRequiredException(String message) {
    super(message);
  }

  /** See {@link ChangeSink#expectCascades}. */
  public static CopyRequiredException ofOutdatedUpdate(TableMapping mapping) {
    return new CopyRequiredException(
        "the log updates a row of %s as it was before a foreign key cascaded into it"
            .formatted(mapping));
  }
}
