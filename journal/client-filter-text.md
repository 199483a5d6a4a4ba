# A filter of the Java client missed the row that had its value

**Found by** an independent model tester of SQL and the clients.

**Symptom.** On a `VARCHAR` dimension, `where` gave no rows for a `Locale`, `Month`, `LocalTime` or `OffsetDateTime` that the client had just written.

**Cause.** Rows got Jackson's text, and filters that of `toString`, or the time in UTC.

**Fix.** A filter gets Jackson's text too.

**Cost.** A second tester showed the other side: text that another producer wrote in UTC, or as `MAY`, no longer matches such an object. One text cannot serve both, so the changelog has the upgrade step.

**Test.** `SnaprollClientTest.filtersByTheTextThatItWroteForAnObject`.
