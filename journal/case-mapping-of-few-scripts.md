# Views mapped the case of only four scripts

**Found by** a review of the differences from PostgreSQL.

**Symptom.** `LOWER` left Georgian, polytonic Greek, Cherokee and fullwidth letters unchanged, so a view had two groups where PostgreSQL has one.

**Cause.** `CaseMapping` listed few ranges, so that a newer JDK could not move stored rows to other groups.

**Fix.** A view of DDL version 4 uses the ranges of Unicode 16, which are fixed in the same way. The parser marks each call with a further operand. Choosing by the DDL version at compile time was rejected: a new view contains the expressions of its parents, and would have evaluated them unlike those views.

**Tests.** `ViewDifferenceTest.viewsMapTheCaseOfEveryCharacterAsPostgres`, `DdlVersionTest.onlyNewViewsMapTheCaseOfAllScripts`.

**Cost.** The mapping of 22 letters is one byte longer than the letter. Earlier views keep their mapping until `CREATE OR REPLACE`.

**Not changed.** `FLOOR` of a `BIGINT` quotient stays exact beyond 2^53. Rounding it to a float would not give PostgreSQL's result either, since a sum of such floats depends on the order of the rows; and a refusal would cover `FLOOR(cents / 100)`.
