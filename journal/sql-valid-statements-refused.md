# Valid SQL was refused

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** `SEARCH` and `CYCLE` got XX000, `CURRENT_TIMESTAMP(0)` a syntax error, and a tile refused `infinity`, `20270105` and `DATE '9999-12-31' + 1`. A
dropped view gave 42704, the code of an unknown tag.

**Cause.** The check of units did not know the columns that `SEARCH` and `CYCLE` append. The rewriting of session keywords always added `()`. A tile reported
the limits of its own evaluator as errors. Every 404 became 42704.

**Fix.** Those columns and a precision are handled, a tile leaves what it cannot represent to the engine, and an unknown view gets 42P01.

**Tests.** `SqlLanguageTest.evaluatesExactlyInTextAndBinary` and `aTileTakesAParameterThatOnlyTheEngineDecodes`;
`SqlTransactionTest.eachStatementIsDescribedForTheSchemaThatItReads`.
