package io.snaproll.schema;

import java.util.List;

/**
 * The dimensions by which the view of a table's current rows is ordered. Its shard dimension is the
 * first of {@code sortIndexes}, and the rows of one of its values are stored by time.
 */
public record RowKey(List<Integer> sortIndexes, int timeIndex, List<Integer> primaryKeyIndexes) {}
