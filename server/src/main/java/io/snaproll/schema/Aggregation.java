package io.snaproll.schema;

import java.util.List;

/**
 * The last step of a view: the groups and sums of a table's or a join's rows.
 *
 * @param textTypes of the dimensions, like {@code bucketWidths}
 */
record Aggregation(
    Projection projection,
    List<TextType> textTypes,
    List<Long> bucketWidths,
    List<Measure> measures) {}
