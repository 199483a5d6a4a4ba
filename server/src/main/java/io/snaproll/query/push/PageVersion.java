package io.snaproll.query.push;

import com.dynatrace.hash4j.hashing.HashValue128;

/**
 * A page's answer at one snapshot, which all its subscribers share. Immutable.
 *
 * @param digest covers the results, and not the snapshot
 */
public record PageVersion(long snapshotId, HashValue128 digest, byte[] event) {}
