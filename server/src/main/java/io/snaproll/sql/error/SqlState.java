package io.snaproll.sql.error;

import io.snaproll.common.ErrorCode;

/** The SQLSTATE of a refusal, as PostgreSQL assigns it, and the matching code of the HTTP API. */
public enum SqlState {
  PROTOCOL_VIOLATION("08P01"),
  FEATURE_NOT_SUPPORTED("0A000"),
  CARDINALITY_VIOLATION("21000"),
  NUMERIC_VALUE_OUT_OF_RANGE("22003"),
  INVALID_DATETIME_FORMAT("22007"),
  DATETIME_FIELD_OVERFLOW("22008"),
  DIVISION_BY_ZERO("22012"),
  CHARACTER_NOT_IN_REPERTOIRE("22021"),
  INVALID_PARAMETER_VALUE("22023"),
  INVALID_TEXT_REPRESENTATION("22P02"),
  BAD_COPY_FORMAT("22P04"),
  ACTIVE_TRANSACTION("25001"),
  READ_ONLY_TRANSACTION("25006"),
  NO_ACTIVE_TRANSACTION("25P01"),
  IN_FAILED_TRANSACTION("25P02"),
  INVALID_STATEMENT_NAME("26000"),
  INVALID_AUTHORIZATION("28000", ErrorCode.UNAUTHENTICATED),
  INVALID_PASSWORD("28P01", ErrorCode.UNAUTHENTICATED),
  INVALID_CURSOR_NAME("34000"),
  INVALID_SAVEPOINT("3B001"),
  SERIALIZATION_FAILURE("40001", ErrorCode.CONFLICT),
  COMPLETION_UNKNOWN("40003", ErrorCode.UNAVAILABLE),
  INSUFFICIENT_PRIVILEGE("42501", ErrorCode.FORBIDDEN),
  SYNTAX_ERROR("42601"),
  DUPLICATE_COLUMN("42701"),
  AMBIGUOUS_COLUMN("42702"),
  UNDEFINED_COLUMN("42703"),
  UNDEFINED_OBJECT("42704", ErrorCode.NOT_FOUND),
  GROUPING_ERROR("42803"),
  DATATYPE_MISMATCH("42804"),
  UNDEFINED_FUNCTION("42883"),
  UNDEFINED_TABLE("42P01", ErrorCode.NOT_FOUND),
  DUPLICATE_CURSOR("42P03"),
  DUPLICATE_STATEMENT("42P05"),
  INVALID_COLUMN_REFERENCE("42P10"),
  INSUFFICIENT_RESOURCES("53000", ErrorCode.OVERLOADED),
  PROGRAM_LIMIT_EXCEEDED("54000", ErrorCode.UNPROCESSABLE),
  STATEMENT_TOO_COMPLEX("54001", ErrorCode.TOO_LARGE),
  /** Not of class 57, which connection pools take for a dead connection. */
  UNAVAILABLE("55000", ErrorCode.UNAVAILABLE),
  QUERY_CANCELED("57014", ErrorCode.UNPROCESSABLE),
  SNAPSHOT_TOO_OLD("72000", ErrorCode.SNAPSHOT_EXPIRED),
  INTERNAL_ERROR("XX000", ErrorCode.INTERNAL),
  /** These follow the states whose codes they share, which an error of the engine gets. */
  RESULT_TYPE_CHANGED("0A000"),
  VIEW_OVERFLOW("22003", ErrorCode.VIEW_OVERFLOW),
  VIEW_FAILED("54000", ErrorCode.VIEW_FAILED),
  VIEW_RESTATING("55006", ErrorCode.VIEW_RESTATING);

  private final String code;
  private final ErrorCode errorCode;

  SqlState(String code) {
    this(code, ErrorCode.INVALID_REQUEST);
  }

  SqlState(String code, ErrorCode errorCode) {
    this.code = code;
    this.errorCode = errorCode;
  }

  static SqlState of(ErrorCode errorCode) {
    return switch (errorCode) {
      case INVALID_REQUEST, METHOD_NOT_ALLOWED -> INVALID_PARAMETER_VALUE;
      case UNAUTHENTICATED -> INVALID_PASSWORD;
      case FORBIDDEN -> INSUFFICIENT_PRIVILEGE;
      case NOT_FOUND -> UNDEFINED_OBJECT;
      case SNAPSHOT_EXPIRED -> SNAPSHOT_TOO_OLD;
      case TOO_LARGE, UNPROCESSABLE -> PROGRAM_LIMIT_EXCEEDED;
      case VIEW_OVERFLOW -> VIEW_OVERFLOW;
      case VIEW_FAILED -> VIEW_FAILED;
      case VIEW_RESTATING -> VIEW_RESTATING;
      case OVERLOADED -> INSUFFICIENT_RESOURCES;
      case CONFLICT, UNAVAILABLE -> UNAVAILABLE;
      case INTERNAL -> INTERNAL_ERROR;
    };
  }

  public String code() {
    return code;
  }

  public ErrorCode errorCode() {
    return errorCode;
  }

  public SqlException createError(String message) {
    return new SqlException(this, code, message, 0);
  }
}
