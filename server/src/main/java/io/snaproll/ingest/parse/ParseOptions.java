package io.snaproll.ingest.parse;

/** What an operator has declared about the JSON rows of a source. */
public record ParseOptions(ValueFormat valueFormat, boolean skipsUnknownFields) {
  public static final ParseOptions DEFAULT = new ParseOptions(ValueFormat.UNSPECIFIED, false);
}
