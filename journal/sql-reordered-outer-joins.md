# Three LEFT JOINs on a filtered column gave wrong rows

**Found by** an independent model tester of SQL, in 1 of 37,093 generated statements.

**Symptom.** `a LEFT JOIN b ON b.k = a.k LEFT JOIN c ON c.k = b.k AND ... LEFT JOIN d ON d.k = c.k WHERE a.k = 1` had rows of `d` where `c` had none: a count of 512 for 0.

**Cause.** PostgreSQL 18.6's planner. It turns each equality into a filter `k = 1`, and in the order `a, ((b, c), d)` keeps no condition between `c` and `d`. Plain PostgreSQL does the same on ordinary tables.
The tester's reference had other statistics, and chose a correct order.

**Wrong guesses.** The pushdown of joined equalities, and the functions that the engine marks immutable. Removing rows of an input cannot make a NULL match.

**Fix.** A statement with two or more outer joins runs with `join_collapse_limit = 1`, which keeps the written order.
On plain PostgreSQL, random chains of joins were compared with the same statement whose conditions were wrapped in `COALESCE`:

| statements | wrong by default | wrong in the written order |
| --- | --- | --- |
| 45,994 of three to five tables | 671 | 0 |
| 69,971 with subqueries and `EXISTS` too | 140, each with three or more outer joins | 0 |

The threshold is two because that is the least that PostgreSQL can reorder.

**Test.** `SqlPushdownTest.keepsTheConditionsOfChainedOuterJoins`.

**Cost.** The inner joins of such a statement keep their order too. It was not timed.
