package io.snaproll.schema;

import static io.snaproll.schema.TimeText.MICROS_PER_DAY;
import static io.snaproll.schema.TimeText.MICROS_PER_SECOND;

import io.snaproll.schema.ZoneDefinition.Transition;
import io.snaproll.schema.ZoneDefinition.YearlyRule;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds a zone's offset by binary search, without allocating. The Gregorian calendar, weekdays
 * included, repeats every 400 years, so one expanded cycle of the yearly rules covers all later
 * years. Immutable.
 */
public final class ZoneOffsets {
  private static final int CYCLE_YEARS = 400;
  public static final long CYCLE_MICROS = 146_097 * MICROS_PER_DAY;

  private final long[] startMicros;
  private final long[] offsetMicros;
  private final long cycleStartMicros;

  public ZoneOffsets(ZoneDefinition zone) {
    List<Transition> transitions = new ArrayList<>(zone.transitions());
    if (zone.yearlyRules().isEmpty()) {
      cycleStartMicros = Long.MAX_VALUE;
    } else {
      long lastSecond = transitions.getLast().epochSecond();
      int lastYear = Instant.ofEpochSecond(lastSecond).atOffset(ZoneOffset.UTC).getYear();
      int cycleStartYear = lastYear + 2;
      for (int year = lastYear; year <= cycleStartYear + CYCLE_YEARS; year++) {
        for (YearlyRule rule : zone.yearlyRules()) {
          Transition transition = rule.createTransition(year);
          if (transition.epochSecond() > lastSecond) {
            transitions.add(transition);
          }
        }
      }
      cycleStartMicros = LocalDate.of(cycleStartYear, 1, 1).toEpochDay() * MICROS_PER_DAY;
    }
    transitions.addFirst(
        new Transition(Long.MIN_VALUE / MICROS_PER_SECOND, zone.initialOffsetSeconds()));
    startMicros =
        transitions.stream().mapToLong(t -> t.epochSecond() * MICROS_PER_SECOND).toArray();
    offsetMicros =
        transitions.stream().mapToLong(t -> t.offsetSeconds() * MICROS_PER_SECOND).toArray();
  }

  /** Returns the number of periods with one offset each; they cover the whole first cycle. */
  public int getPeriodCount() {
    return startMicros.length;
  }

  public long getStartMicros(int periodIndex) {
    return startMicros[periodIndex];
  }

  public long getOffsetMicros(int periodIndex) {
    return offsetMicros[periodIndex];
  }

  /** Returns the time from which the offsets repeat, or Long.MAX_VALUE if they stop changing. */
  public long getCycleStartMicros() {
    return cycleStartMicros;
  }

  public long toLocalMicros(long epochMicros) {
    long searchMicros =
        epochMicros < cycleStartMicros
            ? epochMicros
            : cycleStartMicros + (epochMicros - cycleStartMicros) % CYCLE_MICROS;
    int index = Arrays.binarySearch(startMicros, searchMicros);
    return epochMicros + offsetMicros[index >= 0 ? index : -index - 2];
  }
}
