package io.snaproll.bench;

/** The values of {@code --workload}. */
enum WorkloadKind {
  STANDARD,
  /** Adds a {@link DenseHistory}, TLS, a token for each seller, a lake on S3 and pins. */
  PRODUCTION,

  /** The six tables and eight views of {@code examples/normalized.sql}. */
  NORMALIZED;

  @Override
  public String toString() {
    return Main.formatLabel(this);
  }
}
