package io.snaproll.query.coordinate;

import io.snaproll.query.format.QueryResult;
import java.util.List;

/** The results of one or more queries, all at {@code snapshotId}. */
public record Answer(
    long snapshotId, long commitTimeMillis, long stalenessMillis, List<QueryResult> results) {}
