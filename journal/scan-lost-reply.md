# Concurrent large exports waited for a reply that was dropped

**Found by** an independent model tester of the core.

**Symptom.** With `--replicas 1` and three exports of 800,000 groups at once, 2 of 6 at 200 Mbit/s and 1 of 12 at 1 Gbit/s got 503 after 120 s. One alone took 6 to 8 s.

**Cause.** A reply was one message, and `TcpTransport` drops a message while 32 MiB are queued. `CoordinatedRead` took the missing reply for a long scan, and had no other replica to try. Any lost request or reply had that effect.

**Fix.** A reply over 64 KiB stays on its node, within its request's memory, and the requester fetches it in chunks of 1 MiB. A scan without progress sends a probe after 1 s, with a backoff to 8 s, and fetches again if the probe's answer arrives without the chunk.
The first version fetched again at once. A second tester showed that its duplicates congested a link of 20 Mbit/s, so that 28 of 50 reads timed out.
If the node does not know the request, the read is sent again under a new id. No reply approaches the frame limit of 1 GiB any more; one of that size was not tried.
A queue in the transport was rejected, because it would not survive a broken connection.

**Result.** On two real nodes, all 12 exports succeeded at 200 Mbit/s, in 13 to 15 s, and all 12 at 1 Gbit/s, in 5 to 10 s.

**Cost.** One round trip for each MiB, and five message types in the unreleased protocol version. If the final acknowledgement is lost, the reply stays reserved for up to 40 s.

**Tests.** `RemoteReadScenarioTest` and `ServingScenarioTest.scanSurvivesALostReplyOfTheOnlyReplica`.
