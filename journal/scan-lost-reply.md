# Concurrent large exports wait for a reply that was dropped

**Found by** an independent model tester of the core. It is still open.

**Symptom.** With `--replicas 1` and three exports of 800,000 groups at once, 2 of 6 at 200 Mbit/s and 1 of 12 at 1 Gbit/s got 503 after 120 s. One alone took 6 to 8 s.

**Cause,** by reading. `TcpTransport` drops a message while 32 MiB are queued. `CoordinatedRead` takes the missing reply for a long scan, and has no other replica to try.

**No fix was attempted,** for lack of time. A large reply would have to wait for the connection, within its request's memory.

**Test.** `ServingScenarioTest.scanSurvivesALostReplyOfTheOnlyReplica` is an expected failure. It loses the reply through a cut link.
