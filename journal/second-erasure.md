# A second erasure ended the first one's wait

**Found by** two independent model testers, of the core and of the operator's tools.

**Symptom.** An erasure of another column started while the first deleted its replaced files. Both became `complete`, but a dropped view's segment and a later backup had the first one's value.

**Cause.** The second erasure takes over that phase, and looked only for the views of its own columns.

**Fix.** It also looks for the dropped views of all earlier erased columns. A view that a pin or tag has is exempt: it was created after that erasure, and waiting for it would never end.
Refusing the second erasure was rejected, because one pin can prolong that phase.

**Tests.** `EraseTest.secondErasureWaitsForTheRollupsOfTheFirst` and `laterErasureKeepsATaggedViewOfAnEarlierErasuresColumn`.

**Cost.** Once a lake has had such a view, each erasure takes a retention period longer.
