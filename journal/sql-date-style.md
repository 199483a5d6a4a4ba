# DateStyle was accepted and ignored

**Found by** an independent model tester of SQL and the Java client.

**Symptom.** After `SET DateStyle = 'ISO, DMY'`, `day = '05/01/2027'` returned 1 May.

**Cause.** `Settings` accepted the value, and passed it to neither evaluator.

**Fix.** `SET` accepts only values that mean what the node does. `DMY`, `YMD` and an `extra_float_digits` under 1 get 22023.

**Tests.** `SqlLanguageTest.refusesByName`.
