# Eight tags deleted an Iceberg version

**Found by** an independent model tester of the operator's tools.

**How it showed.** pyiceberg failed after 90 s, where 45 minutes are promised.

**Cause.** The last 8 versions were kept, and each change of the tags writes one.

**Fix.** A version also stays until its successor is one grace period old, by the leader's monotonic clock.

**Test.** `VersionExpiryTest`, and `IcebergTest`, which had expected the early deletion.

**Cost.** Up to one version of the metadata for each 10 s of the grace period.
