package io.snaproll.lake.datafile;

/**
 * The ids by which Iceberg's readers find the columns of a Parquet file. The added columns come
 * first, so that every column keeps its id when a table gains one. Files of releases 1 to 3 have no
 * ids.
 */
public final class FieldIds {
  public static final int SNAPSHOT_ID = 1;
  public static final int ORDINAL = 2;
  public static final int DELETED = 3;

  /** Only small files have it, which no Iceberg table lists. */
  static final int REQUEST = ORDINAL;

  private FieldIds() {}

  public static int ofColumn(int columnIndex) {
    return DELETED + 1 + columnIndex;
  }
}
