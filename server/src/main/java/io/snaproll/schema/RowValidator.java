package io.snaproll.schema;

import com.google.common.primitives.Ints;
import java.util.Collections;
import java.util.Comparator;
import java.util.stream.Stream;

/**
 * Applies a table's constraints to rows whose values already have the right types. No view
 * overflows on a row that passes, so no committed row can stop the pipeline. One thread owns it.
 */
public final class RowValidator {
  /** {@code view} is that of the flow's views which allows the least text. */
  private record Scan(View view, Projection projection, Contribution contribution) {
    static Scan create(SharedFlow flow) {
      View view = Collections.max(flow.views(), Comparator.comparingInt(View::countTextShares));
      return new Scan(view, flow.projection(), new Contribution(flow.projection()));
    }
  }

  private final Table table;
  private final Check[] checks;
  private final int[] paddedColumnIndexes;
  private final Scan[] scans;
  private final boolean[] keptByDelete;
  private final Register register = new Register();

  public RowValidator(Schema schema, Table table) {
    this.table = table;
    Stream<Check> viewChecks = table.streamViewChecks(schema);
    checks = Stream.concat(table.constraints().checks().stream(), viewChecks).toArray(Check[]::new);
    paddedColumnIndexes = Ints.toArray(table.constraints().paddedColumnIndexes());
    scans =
        SharedFlow.listDistinct(schema.viewsOf(table), view -> view.listScans(table.id())).stream()
            .map(Scan::create)
            .toArray(Scan[]::new);
    keptByDelete = new boolean[table.columns().size()];
    table.keyColumnIndexes().forEach(columnIndex -> keptByDelete[columnIndex] = true);
    keptByDelete[table.versionColumnIndex()] = true;
  }

  /**
   * Removes the padding of CHAR(n) values and validates a row; of a delete, it then clears all but
   * the key and the version.
   *
   * @throws IllegalArgumentException naming the constraint or expression, columns and values
   */
  public void validate(RowBatch rows, int rowIndex) {
    boolean deleted = rows.isDeleted(rowIndex);
    for (int i = 0; i < keptByDelete.length; i++) {
      if (rows.isNull(i, rowIndex)
          && (deleted ? keptByDelete[i] : !table.columns().get(i).nullable())) {
        throw new IllegalArgumentException(
            "column " + table.columns().get(i).name() + " is NOT NULL, but is missing or null");
      }
    }
    for (int columnIndex : paddedColumnIndexes) {
      removePadding(rows, columnIndex, rowIndex);
    }
    validateChecks(rows, rowIndex, deleted);
    if (!deleted) {
      validateViews(rows, rowIndex);
      return;
    }
    for (int i = 0; i < keptByDelete.length; i++) {
      if (!keptByDelete[i]) {
        rows.setNull(i, rowIndex);
      }
    }
  }

  /** Returns {@code value} without trailing spaces if the column is CHAR(n), or else unchanged. */
  public static String removePadding(Table table, int columnIndex, String value) {
    return table.toStoredText(columnIndex, value);
  }

  private static void removePadding(RowBatch rows, int columnIndex, int rowIndex) {
    byte[] text = rows.getBytes(columnIndex, rowIndex);
    byte[] trimmed = TextType.trimPadding(text);
    if (trimmed.length < text.length) {
      rows.setBytes(columnIndex, rowIndex, trimmed);
    }
  }

  private void validateChecks(RowBatch rows, int rowIndex, boolean deleted) {
    for (Check check : checks) {
      SqlFragment source = check.source();
      if (deleted && source.columnIndexes().stream().anyMatch(i -> rows.isNull(i, rowIndex))) {
        continue;
      }
      try {
        check.checkRow(rows, rowIndex, register);
      } catch (ArithmeticException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
  }

  private void validateViews(RowBatch rows, int rowIndex) {
    for (Scan scan : scans) {
      try {
        if (scan.projection().evaluate(rows, rowIndex, scan.contribution())) {
          scan.contribution().checkTextSize(scan.view());
        }
      } catch (ArithmeticException e) {
        throw new IllegalArgumentException("view " + scan.view() + ": " + e.getMessage(), e);
      } finally {
        scan.contribution().releaseTexts();
      }
    }
  }
}
