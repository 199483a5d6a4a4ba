package io.snaproll.schema;

/**
 * The inner join of two arrangements of one stage on their keys. {@code output} reads the columns
 * of {@code left} and then those of {@code right}, and cannot overflow.
 */
public record Join(Arrangement left, Arrangement right, Projection output) {}
