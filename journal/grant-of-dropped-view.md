# Sellers kept access to a dropped view at tags

**Found by** a model's review of the manual against its promises.

**How it showed.** By reading: no statement could revoke a view after its `DROP`.

**Cause.** A dropped view kept its last grant.

**Fix.** It keeps it only while a view of its name is granted, so a replaced view stays readable at tags and a `REVOKE` closes both.

**Test.** `GrantTest.aDroppedViewIsReadableAtATagOnlyWhileItsNameIsGranted`.
