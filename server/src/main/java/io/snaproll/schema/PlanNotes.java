package io.snaproll.schema;

/** Supplies the text that follows each heading of a printed plan. */
public interface PlanNotes {
  String describeArrangement(int arrangementId, int stage);

  String describeCells();
}
