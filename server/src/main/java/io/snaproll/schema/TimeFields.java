package io.snaproll.schema;

import static io.snaproll.schema.TimeText.MICROS_PER_DAY;
import static io.snaproll.schema.TimeText.MICROS_PER_HOUR;
import static io.snaproll.schema.TimeText.MICROS_PER_MINUTE;

import com.google.common.base.Ascii;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalField;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** EXTRACT, in UTC for a TIMESTAMPTZ. As in PostgreSQL, the result is a decimal. */
final class TimeFields {
  private static final ColumnType WHOLE_TYPE = ColumnType.decimal(9, 0);
  private static final ColumnType SECONDS_TYPE = ColumnType.decimal(18, 6);

  private static final Map<String, TemporalField> DATE_FIELDS =
      Map.of(
          "year", ChronoField.YEAR,
          "quarter", IsoFields.QUARTER_OF_YEAR,
          "month", ChronoField.MONTH_OF_YEAR,
          "week", IsoFields.WEEK_OF_WEEK_BASED_YEAR,
          "isoyear", IsoFields.WEEK_BASED_YEAR,
          "day", ChronoField.DAY_OF_MONTH,
          "doy", ChronoField.DAY_OF_YEAR,
          "dow", ChronoField.DAY_OF_WEEK,
          "isodow", ChronoField.DAY_OF_WEEK);

  private TimeFields() {}

  static TypedExpression extract(String fieldName, TypedExpression operand) {
    String name = Ascii.toLowerCase(fieldName);
    TemporalField dateField = DATE_FIELDS.get(name);
    if (dateField == null && operand.type().equals(ColumnType.DATE) && !name.equals("epoch")) {
      throw new SchemaException("a DATE has no field " + ValueText.quote(fieldName));
    }
    LongUnaryOperator function =
        switch (name) {
          case "hour" -> micros -> Math.floorMod(micros, MICROS_PER_DAY) / MICROS_PER_HOUR;
          case "minute" -> micros -> Math.floorMod(micros, MICROS_PER_HOUR) / MICROS_PER_MINUTE;
          case "second" -> micros -> Math.floorMod(micros, MICROS_PER_MINUTE);
          case "epoch" -> micros -> micros;
          default -> {
            if (dateField == null) {
              throw new SchemaException(
                  "EXTRACT of %s is not supported; use year, isoyear, quarter, month, week, day, doy, dow, isodow, hour, minute, second or epoch"
                      .formatted(ValueText.quote(fieldName)));
            }
            int modulus = name.equals("dow") ? 7 : Integer.MAX_VALUE;
            yield micros ->
                LocalDate.ofEpochDay(Math.floorDiv(micros, MICROS_PER_DAY)).get(dateField)
                    % modulus;
          }
        };
    TypedExpression time = TimeBuckets.toTimestamp(operand, ColumnType.TIMESTAMP);
    ColumnType type = name.equals("second") || name.equals("epoch") ? SECONDS_TYPE : WHOLE_TYPE;
    return TimeBuckets.map(time, new Formula.TimeField(type, name, time.formula()), 1, function);
  }
}
