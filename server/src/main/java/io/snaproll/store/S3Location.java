package io.snaproll.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A bucket, and the prefix of a store's keys in it, which is empty or ends with a slash. */
record S3Location(String bucket, String prefix) {
  static final String SCHEME = "s3://";

  /** Only characters that S3, its imitations and DuckDB's URL parser all take literally. */
  private static final Pattern URI =
      Pattern.compile(SCHEME + "([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])((?:/[\\w=-][\\w.=-]*)*+)/?");

  /** S3 allows 1,024 bytes in a key. */
  private static final int MAX_URI_LENGTH = 512;

  static S3Location parse(String uri) {
    Matcher matcher = URI.matcher(uri);
    if (uri.length() > MAX_URI_LENGTH || !matcher.matches()) {
      throw new IllegalArgumentException(
          ("--lake %s must be s3://bucket/prefix: a valid bucket name, then path segments of"
               + " letters, digits and _ - = . that do not start with a dot, up to %d characters")
              .formatted(uri, MAX_URI_LENGTH));
    }
    return new S3Location(matcher.group(1), (matcher.group(2) + "/").substring(1));
  }

  String toObjectKey(String key) {
    return prefix + key;
  }

  String toKey(String objectKey) {
    return objectKey.substring(prefix.length());
  }

  String toUri(String key) {
    return SCHEME + bucket + "/" + prefix + key;
  }
}
