package io.snaproll.ingest.parse;

/** What an operator or a sender has declared about the rows of a source. */
public record ParseOptions(
    ValueFormat valueFormat, boolean skipsUnknownFields, boolean checksTotals, boolean keepsRows) {
  public static final ParseOptions DEFAULT = new ParseOptions(ValueFormat.UNSPECIFIED, false);

  /** Only the whole file shows which rows are totals, so the sender of a chunk has checked that. */
  public static final ParseOptions FILE_CHUNK =
      new ParseOptions(ValueFormat.UNSPECIFIED, false, false, true);

  static final ParseOptions COUNT_ONLY =
      new ParseOptions(ValueFormat.UNSPECIFIED, false, false, false);

  public ParseOptions(ValueFormat valueFormat, boolean skipsUnknownFields) {
    this(valueFormat, skipsUnknownFields, true, true);
  }
}
