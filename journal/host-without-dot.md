# A `Host` without a dot passed the check against DNS rebinding

**Found by** a review of the check, and reproduced by an independent model tester of the HTTP API.

**Symptom.** Without a secret, `Host: intranet` with the matching `Origin` was an admin.

**Cause.** The check assumed that a stranger controls only names in the public DNS. Search domains and LLMNR resolve single labels too.

**Fix.** Only `localhost`, `*.localhost`, IP addresses and `--advertise-host` pass.

**Test.** `HttpAccessTest.withoutASecretServesOnlyItsOwnOrigin`.

**Cost.** A program that reaches such a node by the machine's name needs that name as `--advertise-host`.
