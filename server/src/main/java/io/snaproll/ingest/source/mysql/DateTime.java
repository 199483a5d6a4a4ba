package io.snaproll.ingest.source.mysql;

import com.google.common.base.Strings;
import io.snaproll.ingest.source.SourceRow;
import io.snaproll.schema.ColumnType;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.Year;
import java.time.ZoneOffset;

/** The fields of a MySQL date and time. They need not be a date, as in 0000-00-00 or 2027-02-31. */
record DateTime(int year, int month, int day, int hour, int minute, int second, int micros) {
  /** A packed value has the microseconds in these low bits, and the other fields above them. */
  static final int FRACTION_BITS = 24;

  static final int MAX_FRACTION_DIGITS = 6;

  static DateTime unpackDateTime(long packed) {
    long fields = packed >> FRACTION_BITS;
    int months = (int) (fields >> 22);
    return new DateTime(
        months / 13,
        months % 13,
        (int) (fields >> 17) & 31,
        (int) (fields >> 12) & 31,
        (int) (fields >> 6) & 63,
        (int) fields & 63,
        (int) packed & 0xFFFFFF);
  }

  static DateTime unpackDate(int packed) {
    return new DateTime(packed >> 9, (packed >> 5) & 15, packed & 31, 0, 0, 0, 0);
  }

  /** Converts a TIMESTAMP to UTC. Second 0 stands for the zero date. */
  static DateTime convertTimestamp(long epochSecond, int micros) {
    if (epochSecond == 0) {
      return unpackDate(0);
    }
    LocalDateTime time = LocalDateTime.ofEpochSecond(epochSecond, 0, ZoneOffset.UTC);
    return new DateTime(
        time.getYear(),
        time.getMonthValue(),
        time.getDayOfMonth(),
        time.getHour(),
        time.getMinute(),
        time.getSecond(),
        micros);
  }

  /** Formats a packed TIME, which is a signed duration of up to 838 hours. */
  static String formatTime(long packed, int fractionDigits) {
    long fields = Math.abs(packed) >> FRACTION_BITS;
    DateTime time =
        new DateTime(
            0,
            0,
            0,
            (int) (fields >> 12),
            (int) (fields >> 6) & 63,
            (int) fields & 63,
            (int) Math.abs(packed) & 0xFFFFFF);
    return (packed < 0 ? "-" : "") + time.formatTimeOfDay(fractionDigits);
  }

  /** An invalid date is passed as text, so that the row refuses it as it does in a copy. */
  void setDate(SourceRow row, int columnIndex) {
    if (isValid() && hasKind(row, columnIndex, ColumnType.Kind.DATE)) {
      row.setDate(columnIndex, LocalDate.of(year, month, day).toEpochDay());
    } else {
      row.setText(columnIndex, formatDate());
    }
  }

  void setTimestamp(SourceRow row, int columnIndex, int fractionDigits) {
    if (isValid() && hasKind(row, columnIndex, ColumnType.Kind.TIMESTAMPTZ)) {
      long hours = LocalDate.of(year, month, day).toEpochDay() * 24 + hour;
      row.setTimestamp(columnIndex, ((hours * 60 + minute) * 60 + second) * 1_000_000 + micros);
    } else {
      row.setText(columnIndex, formatDateTime(fractionDigits));
    }
  }

  String formatDate() {
    return padNumber(year, 4) + "-" + padNumber(month, 2) + "-" + padNumber(day, 2);
  }

  String formatDateTime(int fractionDigits) {
    return formatDate() + " " + formatTimeOfDay(fractionDigits);
  }

  private String formatTimeOfDay(int fractionDigits) {
    String text = padNumber(hour, 2) + ":" + padNumber(minute, 2) + ":" + padNumber(second, 2);
    return fractionDigits == 0
        ? text
        : text + "." + padNumber(micros, MAX_FRACTION_DIGITS).substring(0, fractionDigits);
  }

  private boolean isValid() {
    return year > 0 && month > 0 && day > 0 && day <= Month.of(month).length(Year.isLeap(year));
  }

  private static boolean hasKind(SourceRow row, int columnIndex, ColumnType.Kind kind) {
    return row.getMapping().table().columns().get(columnIndex).type().kind() == kind;
  }

  private static String padNumber(int value, int digitCount) {
    return Strings.padStart(Integer.toString(value), digitCount, '0');
  }
}
