# A filter of the Java client missed the row that had its value

**Found by** an independent model tester of SQL and the clients.

**Symptom.** On a `VARCHAR` dimension, `where` gave no rows for a `Locale`, `Month`, `LocalTime` or `OffsetDateTime` that the client had just written.

**Cause.** Rows got Jackson's text, and filters that of `toString`, or the time in UTC.

**Fix.** A filter gets Jackson's text too.

**Test.** `SnaprollClientTest.filtersByTheTextThatItWroteForAnObject`.
