package io.snaproll.dataflow;

import static java.util.Objects.requireNonNull;

import io.snaproll.change.ArrangedValues;
import io.snaproll.change.EncodedRow;
import io.snaproll.common.ByteReader;
import io.snaproll.schema.ViewPlan;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * An operator with one input, whose result changes only beside a changed row. Its result is a
 * function of the stored rows, whatever the signs of their weights, and it emits that result's
 * difference for each change. So the net output of a snapshot is exact in any order of the changes.
 * One thread at a time uses it.
 */
abstract sealed class UnaryOperator {
  final OperatorRows output;
  private final RowDecoder decoder;

  private UnaryOperator(OperatorRows output) {
    this.output = output;
    decoder = output.createDecoder(0);
  }

  static UnaryOperator create(OperatorRows output, TreeEditor editor) {
    return switch (output.operator.source()) {
      case ViewPlan.Read _ -> new Read(output);
      case ViewPlan.Extreme extreme -> new Extreme(output, extreme.isGreatest(), editor);
      case ViewPlan.Lag _ -> new Lag(output);
      case ViewPlan.Scan _, ViewPlan.Join _, ViewPlan.Rank _ ->
          throw new IllegalArgumentException(output.operator.source() + " has its own class");
    };
  }

  /**
   * {@code tree} has the change already. The neighbors of the row are given only if it is new or
   * gone, and the arrangement is plain.
   */
  abstract void applyDelta(
      RowTree tree,
      KeyChanges.Delta delta,
      @Nullable EncodedRow predecessor,
      @Nullable EncodedRow successor)
      throws IOException;

  /** Returns the index of the output row. */
  final int addRow(RowTree tree, EncodedRow row, long weight) {
    int rowIndex = output.openRow();
    decoder.decodeRow(tree.rootKey, row, output.getRows(), rowIndex);
    output.addRow(weight, tree.rootKey.length + row.countBytes());
    return rowIndex;
  }

  private static final class Read extends UnaryOperator {
    Read(OperatorRows output) {
      super(output);
    }

    @Override
    void applyDelta(
        RowTree tree,
        KeyChanges.Delta delta,
        @Nullable EncodedRow predecessor,
        @Nullable EncodedRow successor) {
      addRow(tree, delta.row(), delta.weight());
    }
  }

  /** An error value sorts last, so only the least row needs a case for it. */
  private static final class Extreme extends UnaryOperator {
    private static final EncodedRow ERROR = EncodedRow.ofValues((byte) ArrangedValues.ERROR_TAG);

    private final boolean isGreatest;
    private final TreeEditor editor;

    Extreme(OperatorRows output, boolean isGreatest, TreeEditor editor) {
      super(output);
      this.isGreatest = isGreatest;
      this.editor = editor;
    }

    @Override
    void applyDelta(
        RowTree tree,
        KeyChanges.Delta delta,
        @Nullable EncodedRow predecessor,
        @Nullable EncodedRow successor)
        throws IOException {
      if (delta.presence() == 0) {
        return;
      }
      if (isGreatest) {
        if (successor == null) {
          exchangeRows(tree, delta, predecessor);
        }
      } else if (delta.row().compareValues(ERROR) == 0) {
        EncodedRow least =
            predecessor == null ? null : requireNonNull(new TreeCursor(tree).readNextRow());
        exchangeRows(tree, delta, least);
      } else if (predecessor == null && editor.seekRow(tree, ERROR) == null) {
        exchangeRows(tree, delta, successor);
      }
    }

    /** {@code runnerUp} is the result while the row of {@code delta} is absent. */
    private void exchangeRows(RowTree tree, KeyChanges.Delta delta, @Nullable EncodedRow runnerUp) {
      addRow(tree, delta.row(), delta.presence());
      if (runnerUp != null) {
        addRow(tree, runnerUp, -delta.presence());
      }
    }
  }

  private static final class Lag extends UnaryOperator {
    private final int columnIndex;

    Lag(OperatorRows output) {
      super(output);
      columnIndex = output.operator.inputs().getFirst().countColumns();
    }

    @Override
    void applyDelta(
        RowTree tree,
        KeyChanges.Delta delta,
        @Nullable EncodedRow predecessor,
        @Nullable EncodedRow successor) {
      if (delta.presence() == 0) {
        return;
      }
      addPair(tree, delta.row(), predecessor, delta.presence());
      if (successor != null) {
        addPair(tree, successor, delta.row(), delta.presence());
        addPair(tree, successor, predecessor, -delta.presence());
      }
    }

    private void addPair(RowTree tree, EncodedRow row, @Nullable EncodedRow previous, int weight) {
      int rowIndex = addRow(tree, row, weight);
      if (previous == null) {
        output.getRows().setNull(columnIndex, rowIndex);
      } else {
        ByteReader value = new ByteReader(previous.array, previous.valuesOffset);
        ArrangedValues.readValue(value, false, output.getRows(), columnIndex, rowIndex);
      }
    }
  }
}
