# A second process with a member's node id stopped the member

**Found by** an independent model tester of the core, under random faults on saturated cores.

**Symptom.** The healthy member exited with "--node-id is in use", instead of the duplicate. With three processes on one core it showed in 1 of 3 starts.

**Cause.** A new process took over its id after 1 s without a heartbeat of the member. Heartbeats need the admission of both processes, which can take longer.

**Fix.** A process that has received any message from that member waits 10 s, as a removal does. A member that sends nothing for the first second is still replaced, because it looks like one that has ended.

**Wrong guess.** A slow lake for the duplicate alone shows nothing, because its proposal also needs the leader's admission.

**Cost.** A replacement at another address joins after up to 10 s if its predecessor ends between their first messages.

**Test.** `DuplicateNodeIdScenarioTest`.
