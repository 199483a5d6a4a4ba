# The Java client truncated a java.sql.Timestamp

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** The versions `.123900` and then `.123100` were both stored as `.123`, so the older row replaced the newer one.

**Cause.** Jackson writes every `java.util.Date` as an instant in milliseconds.

**Fix.** A `Timestamp` is written as its exact instant, and a `java.sql.Date` as its local date. `Query` refuses values whose text would be another value: an
unpaired surrogate, a collection, an array or an `Optional`.

**Tests.** `SnaprollClientTest.keepsTheMicrosecondsOfAJdbcTimestamp` and `refusesValuesThatItCannotSendExactly`.
