# SnaprollClient.query repeated a slow read without a bound

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** A report of 0.8 s still ran after 90 s, while another thread read tiles through the same client. An attempt could also start after the retry
timeout.

**Cause.** A read that a newer answer had overtaken was repeated, and overtaken again, each time with a new retry timeout. The deadline was checked before the
pause between two rounds, but not after it.

**Fix.** `AnswerOrder` makes newer answers wait for a repetition, so a call reads at most twice, under one deadline. Returning the overtaken answer was
rejected, because the session would go backward. The deadline is also checked after the pause.

**Tests.** `ClientFailureTest.anOvertakenReadIsRepeatedOnceAndReturnsBeforeNewerAnswers` and `noAttemptStartsAfterAPauseThatOutlastsTheRetryTimeout`.

**Cost.** A fast read can wait as long as a slow read of the same session takes.
