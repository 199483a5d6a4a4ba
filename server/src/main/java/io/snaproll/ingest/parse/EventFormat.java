package io.snaproll.ingest.parse;

/** The encoding of a request's rows. Both are UTF-8, or UTF-16 with a byte order mark. */
public enum EventFormat {
  /** One JSON object on each line. */
  JSON_LINES,
  /** RFC 4180 with a header row; an empty unquoted field is NULL. */
  CSV
}
