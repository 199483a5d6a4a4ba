package io.snaproll.dataflow;

import io.snaproll.change.EncodedRow;
import org.jspecify.annotations.Nullable;

/** Where a {@link Page} had a row, or would have had it, when it was searched. */
final class PagePosition {
  final Page page;
  final int offset;
  final boolean isFound;

  /** The position in the next lower page, if {@link TreePrefetcher} has searched that too. */
  @Nullable PagePosition childPosition;

  private final byte[] searchedValue;

  /** 0 if no row precedes. */
  private final int previousOffset;

  PagePosition(Page page, int offset, boolean isFound, int previousOffset) {
    this.page = page;
    this.offset = offset;
    this.isFound = isFound;
    this.previousOffset = previousOffset;
    searchedValue = page.getValue();
  }

  /**
   * Returns whether a search of {@code current} would give this position. It then leads to the same
   * child too, because a page's key has its lower bound.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean isValidIn(Page current) {
    return current == page && current.getValue() == searchedValue;
  }

  @Nullable EncodedRow findPreviousRow() {
    return previousOffset == 0 ? null : new EncodedRow(searchedValue, previousOffset);
  }
}
