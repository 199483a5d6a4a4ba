package io.snaproll.bench;

/** The values of {@code --protocol}: how tiles reach snaproll. */
enum TileProtocol {
  HTTP,
  /** Prepared statements. */
  SQL,
  /** Statements with their values as literals, which the server parses. */
  SIMPLE_SQL;

  @Override
  public String toString() {
    return Main.formatLabel(this);
  }
}
