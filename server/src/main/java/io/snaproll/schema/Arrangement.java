package io.snaproll.schema;

import java.util.List;

/**
 * Describes the state of one input of an operator: a weighted multiset of rows, which the operator
 * buckets of {@code stage} divide by the hash of the first {@code keyColumnCount} columns.
 */
public record Arrangement(int id, int stage, int keyColumnCount, List<Column> columns) {}
