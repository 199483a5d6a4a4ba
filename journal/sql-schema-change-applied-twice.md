# SQL advised repeating a schema change that had committed

An independent tester stalled the store for 13 s during `DROP TABLE; CREATE TABLE` over the PostgreSQL protocol. The client got `55000`, which the manual defines as "retry", and the text "send the same request again".
The repeat applied the change again, and deleted an event that had been acknowledged in between.

**Cause.** The advice was written for `POST /v1/schema`, whose `base_version` makes a repeat harmless. SQL applies DDL to the newest version, and only its rows mapped an unknown outcome to `40003`.

**Fix.** `RequestException.unknownOutcome` marks the case, and SQL reports it as `40003`. The message has the `base_version` with which the change can be sent at most once. A refusal before the proposal stays `55000`.

**Test.** `SqlUnknownOutcomeTest`.

**Cost.** None.
