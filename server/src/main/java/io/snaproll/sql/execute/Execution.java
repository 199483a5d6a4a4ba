package io.snaproll.sql.execute;

import io.snaproll.runtime.WorkLimits;
import io.snaproll.sql.value.SessionZone;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of some operators: what they read, and the account of what they allocate. Nothing is
 * released before the run ends, so the account is an upper bound. One thread uses it.
 */
public final class Execution {
  /** An object and its reference. */
  public static final int BOXED_BYTES = 64;

  private static final long RESERVATION_STEP_BYTES = 32 * 1024;

  /** What a statement reads beside its relations. Parameters are in the form of {@code SqlType}. */
  public record Arguments(
      List<@Nullable Object> parameters, SessionZone zone, long timeMicros, long snapshotId) {}

  private final Arguments arguments;
  private final WorkLimits limits;
  private final IdentityHashMap<Operator, Batch> rowsByOperator = new IdentityHashMap<>(4);
  private IdentityHashMap<Operator, Operator> inputsByShared = new IdentityHashMap<>(0);
  private long unreservedBytes;

  public Execution(Arguments arguments, WorkLimits limits) {
    this.arguments = arguments;
    this.limits = limits;
  }

  public Arguments arguments() {
    return arguments;
  }

  void replaceSharedInputs(IdentityHashMap<Operator, Operator> inputs) {
    inputsByShared = inputs;
  }

  /** Supplies the rows of a {@link Operator.Scan} or an {@link Operator.Exchange}. */
  public void addInput(Operator source, Batch rows) {
    rowsByOperator.put(source, rows);
  }

  /** Returns a scalar that reads no column, in the form of {@code SqlType}. */
  public @Nullable Object evaluateConstant(Scalar scalar) {
    return scalar.evaluate(Batch.ONE_ROW, this).getValue(0);
  }

  /** Returns the supplied rows of {@code source}, or those that it has computed once. */
  Batch getRows(Operator source) {
    Batch rows = rowsByOperator.get(source);
    if (rows == null) {
      rows = inputsByShared.getOrDefault(source, ((Operator.Shared) source).input()).execute(this);
      rowsByOperator.put(source, rows);
    }
    return rows;
  }

  /** Accounts for an allocation, and throws if the run has been cancelled or is out of time. */
  public void reserve(long count, int elementBytes) {
    unreservedBytes += count * elementBytes + Long.BYTES;
    if (unreservedBytes >= RESERVATION_STEP_BYTES) {
      limits.checkActive();
      limits.reserve(unreservedBytes);
      unreservedBytes = 0;
    }
  }

  void checkActivePeriodically() {
    limits.checkActivePeriodically();
  }

  public long[] allocateLongs(int length) {
    reserve(length, Long.BYTES);
    return new long[length];
  }

  int[] allocateInts(int length) {
    reserve(length, Integer.BYTES);
    return new int[length];
  }

  /** Accounts for the references, and not for what they refer to. */
  public @Nullable Object[] allocateObjects(int length) {
    reserve(length, Long.BYTES);
    return new Object[length];
  }
}
