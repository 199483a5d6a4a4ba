# DDL that release 1 accepted did not parse

**Found by** an independent model tester of the operator's tools, which compared both compilers on mutated statements.

**How it showed.** A lake with `SELECT ALL`, `VARCHAR(80 CHAR)`, a constraint name in single quotes, a view option without `=`, or U+3000 before a statement
did not open after the upgrade. If such a view had been dropped, the upgrade succeeded, and the first replay stopped the node at every start.

**Cause.** Release 1 parsed DDL with JSqlParser, which accepts the spellings of many dialects. Release 2 replaced it with a smaller grammar.

**Fix.** A stored statement of `ddl_version` 1 that the current grammar refuses is parsed by release 1's version of JSqlParser, printed and compiled from that text.
Release 1 refused every statement whose printed form had a clause that it did not implement, so printing removes exactly the spellings that it ignored. New DDL is as strict as before.

**Rejected.** Adding the known spellings to the grammar: nobody can list all that JSqlParser drops.

**Tests.** `Release1StatementsTest`, `Level1DdlTest`.

**Cost.** One more dependency, whose version is fixed.
