package io.snaproll.rollup.segment;

/** Receives one accumulator of the cells of a page, or terms that add up to it. */
@FunctionalInterface
public interface CellVisitor {
  void visitCell(int seriesIndex, int slot, long value);
}
