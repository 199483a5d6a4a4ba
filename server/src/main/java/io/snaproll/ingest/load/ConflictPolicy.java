package io.snaproll.ingest.load;

import com.google.common.base.Ascii;
import io.snaproll.common.RequestException;
import io.snaproll.schema.ValueText;

/** What a load does with a row whose key has the same version in the table, but other values. */
public enum ConflictPolicy {
  FAIL,
  KEEP,
  REPLACE;

  public static final String HEADER = "Load-On-Conflict";

  public static ConflictPolicy parseHeader(String value) {
    for (ConflictPolicy policy : values()) {
      if (policy.toString().equals(value)) {
        return policy;
      }
    }
    throw RequestException.invalid(
        HEADER + " " + ValueText.quote(value) + " is not fail, keep or replace");
  }

  @Override
  public String toString() {
    return Ascii.toLowerCase(name());
  }
}
