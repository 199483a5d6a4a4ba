package io.snaproll.schema;

import io.snaproll.schema.syntax.Expression;
import java.util.List;

/** The {@code values} of those rows of one source that pass {@code filters}. */
record Branch(ViewPlan.Source source, List<Expression> filters, List<Expression> values) {
  /** Returns the branch of expressions over this one's values. */
  Branch select(List<Expression> addedFilters, List<Expression> newValues) {
    return new Branch(
        source,
        Expressions.concat(filters, Expressions.substituteSlots(addedFilters, values)),
        Expressions.substituteSlots(newValues, values));
  }

  /** The first {@code columnCount} values are the columns, and the others the addends. */
  ViewPlan.Flow toFlow(int columnCount) {
    List<Scalar> scalars = values.stream().map(Scalar::new).toList();
    return new ViewPlan.Flow(
        source,
        new Scalar(Expressions.combineConditions(filters)),
        scalars.subList(0, columnCount),
        scalars.subList(columnCount, scalars.size()));
  }
}
