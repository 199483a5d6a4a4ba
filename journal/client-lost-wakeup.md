# Threads of one SnaprollClient waited for each other until the timeout

**Found by** an independent model tester of the clients. The fix of [client-query-livelock.md](client-query-livelock.md) had caused it; no release has it.

**Symptom.** Four threads queried through one client under writes. They blocked for 63 s, and one failed.

**Cause.** An answer waited for a repetition, whose end signalled nobody. If the repetition was newer, it then waited for that answer.

**Fix.** The end of a repetition signals the waiting threads.

**Test.** `AnswerOrderTest`.
