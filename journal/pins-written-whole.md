# A listing made a node forget a checkpoint

**Symptom.** `LargeViewTest.pinsCostWhatChanged` once wrote 390 MB against its limit of 30: one shard, whole, for each of about a hundred pins.

**Wrong guesses.** The separation of holds rewrites at most four, and a rebuild extends the previous pin's chain.

**Cause.** A listing removed every known checkpoint that it lacked, also one that an eviction had written after the listing had passed its directory. The eviction had released the shard's changes up to
that checkpoint, so the next one found no parent and was written whole. Such a checkpoint covers only its own snapshot, and hides later ones from the pins before it. Each of those was then written whole too.

**Evidence.** With a log line at both places, six runs of the test forgot 28 checkpoints and started five whole writes, each within 3 s after its shard's checkpoint was forgotten. None was among the pins, so all six passed.

**Fix.** A listing removes only what was known when it began. No checkpoint is written whole at a snapshot that an eviction has passed, which a pin could still allow.

**Not built.** Writing a lost pin as the changes since the previous pin would bound the cost of any cause. The undo log keeps only images for held snapshots, not the changes between them.

**Tests.** `ShardCheckpointsTest.pinsCostWhatChangedAfterAListingThatOverlappedAnEviction` wrote 40 MB before the fix, against a limit of 0.19. `checkpointOfAPinThatAnEvictionHasPassedHidesNoEarlierPin` has the second part.
