# One slow reader stopped every tile behind HAProxy

**Found by** an independent model tester of the HTTP API.

**Symptom.** While one seller left 16 large answers unread, 40 of 40 tiles of other sellers got 504.

**Cause.** HAProxy multiplexed all callers on a few HTTP/2 connections to each node, and stopped reading a connection while one stream's client did not read.

**Fix.** HAProxy uses HTTP/1.1 towards the nodes, so a client blocks only its own connection. `SNAPROLL_PROTOCOL` is gone. With 16 such clients, 2,219 tiles took at most 0.04 s.

**Test.** `HaproxyTest.clientsThatDoNotReadDelayNoOtherTile`.

**Cost.** A node that slows down gets more connections, and so more TLS handshakes. The tail drills were not measured again.
