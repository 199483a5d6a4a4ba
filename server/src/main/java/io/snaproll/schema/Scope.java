package io.snaproll.schema;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import io.snaproll.schema.syntax.Expression.Name;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/**
 * The row over which expressions are compiled: the columns of one or more inputs, in order. With
 * several inputs, a column has the name {@code qualifier.column}. Immutable.
 */
final class Scope {
  /**
   * @param bucketWidths see {@link TypedExpression#bucketWidth}
   * @param mergedIndexes the columns of USING, for which a name without a qualifier does not stand
   */
  record Input(
      String qualifier,
      List<Column> columns,
      List<TextType> textTypes,
      List<Long> bucketWidths,
      Set<Integer> mergedIndexes) {
    Input(String qualifier, List<Column> columns, List<TextType> textTypes) {
      this(qualifier, columns, textTypes, Collections.nCopies(columns.size(), 1L), Set.of());
    }

    static Input ofTable(String qualifier, Table table, Set<Integer> mergedIndexes) {
      return new Input(
          qualifier,
          table.columns(),
          table.constraints().textTypes(),
          Collections.nCopies(table.columns().size(), 1L),
          mergedIndexes);
    }
  }

  private final List<Input> inputs;
  private final int[] offsets;
  private final List<Column> columns;
  private final List<TextType> textTypes;

  Scope(List<Input> inputs) {
    this.inputs = inputs;
    offsets = new int[inputs.size() + 1];
    for (int i = 0; i < inputs.size(); i++) {
      offsets[i + 1] = offsets[i] + inputs.get(i).columns().size();
    }
    if (inputs.size() == 1) {
      columns = inputs.getFirst().columns();
      textTypes = inputs.getFirst().textTypes();
      return;
    }
    columns = new ArrayList<>();
    textTypes = new ArrayList<>();
    for (Input input : inputs) {
      for (Column column : input.columns()) {
        String name = ViewFormula.qualifyName(input.qualifier(), column.name());
        columns.add(new Column(name, column.type(), column.nullable()));
      }
      textTypes.addAll(input.textTypes());
    }
  }

  List<Column> columns() {
    return columns;
  }

  List<TextType> textTypes() {
    return textTypes;
  }

  /** Returns the index of an input's first column. */
  int getOffset(int inputIndex) {
    return offsets[inputIndex];
  }

  int findInputIndex(int columnIndex) {
    int inputIndex = 0;
    while (offsets[inputIndex + 1] <= columnIndex) {
      inputIndex++;
    }
    return inputIndex;
  }

  /** Returns a column's name without its qualifier. */
  String getDeclaredName(int columnIndex) {
    int inputIndex = findInputIndex(columnIndex);
    return inputs.get(inputIndex).columns().get(columnIndex - offsets[inputIndex]).name();
  }

  long getBucketWidth(int columnIndex) {
    int inputIndex = findInputIndex(columnIndex);
    return inputs.get(inputIndex).bucketWidths().get(columnIndex - offsets[inputIndex]);
  }

  boolean hasColumn(String name) {
    return inputs.stream().anyMatch(input -> Column.findIndexInAnyCase(input.columns(), name) >= 0);
  }

  int resolveColumn(Name column) {
    String qualifier = column.qualifier();
    List<String> searchedQualifiers = new ArrayList<>();
    List<Integer> matches = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      Input input = inputs.get(i);
      if (qualifier == null || Ascii.equalsIgnoreCase(qualifier, input.qualifier())) {
        searchedQualifiers.add(input.qualifier());
        int index =
            Column.findIndexInAnyCase(input.columns(), requireNonNullElse(column.name(), "*"));
        if (index >= 0 && (qualifier != null || !input.mergedIndexes().contains(index))) {
          matches.add(offsets[i] + index);
        }
      }
    }
    if (matches.size() == 1) {
      return matches.getFirst();
    }
    String problem =
        searchedQualifiers.isEmpty()
            ? "does not belong to "
                + joinAlternatives(inputs.stream().map(Input::qualifier).toList())
            : matches.isEmpty()
                ? "does not exist in " + joinAlternatives(searchedQualifiers)
                : "is ambiguous; write "
                    + joinAlternatives(matches.stream().map(i -> columns.get(i).name()).toList());
    throw new SchemaException("column " + column.getSource() + " " + problem);
  }

  private static String joinAlternatives(List<String> names) {
    return String.join(" or ", names);
  }
}
