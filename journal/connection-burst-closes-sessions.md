# A burst of connections closed authenticated sessions

**Found by** an independent model tester of the [accept thread](flood-delays-new-connections.md).

**Symptom.** At the connection limit, 1,024 connections that sent nothing closed up to 28 of 200 SQL sessions: in 11 of 30 rounds under query load. Release 2
did so in 1 of 15 rounds without load.

**Cause.** A connection counted from its accept, but was ranked only once its event loop had initialized it. The accept thread runs ahead of a busy loop.

**Fix.** The listener's thread both counts a connection and makes it a candidate for closing.

**Cost.** A lock for each accepted connection.

**Rejected design.** Waiting for the event loops before ranking would pause the listener for good if a connection was never initialized.

**Test.** `ConnectionLimiterTest.closesABurstThatAwaitsABusyEventLoopBeforeAnySession` fails when the event loop adds the candidate.
The original run closed no session in 30 rounds.
