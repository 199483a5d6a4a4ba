# A replaced pack kept another pack's erased values

**Found by** a model's reading of the restore, and then by the simulation's runs with erasures.

**Symptom.** The erasure was `complete`, but the file that it had replaced stayed for a grace period, or for as long as a pin.

**Cause.** The state described a replaced pack by its directory and base snapshot, and cleanup spared every file of that base. The packs of a restore share one base, and so can a new pack and a concurrent rewrite.
A merge after the erasure's last rewrite thus protected a file that the erasure had released.

**Fix.** The record of a pack has its exact keys. By reading, the erasure's last cleanup could also use a newer state than its check; both now use one, which has no test of its own.

**Test.** `MaintenanceTest.replacedPackSparesNoOtherFileOfItsBaseSnapshot`.

**Cost.** One key in the manifest for each replaced file of a pack.
