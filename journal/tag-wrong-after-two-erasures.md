# A tag had other figures after two erasures

**Found by** an independent tester.

**Symptom.** A column was erased. A view with a distinct count of that column was then created, tagged and dropped. After a second erasure of any table, every replay of the tag gave 0 buyers for 9: at once if the tag had no checkpoint yet, and otherwise after a crash, a lost checkpoint or an offline rebuild.

**Cause.** There were two definitions of an erased view. The merge took every dropped view that read a column of *any* erasure for one, and gave it no operator state. The rollups excepted the views that a pin or a tag had.

**Options.**

| option | result |
| --- | --- |
| Copy the exception into the merge | Wrong. Holds change without a change of the chunk numbering, so two replicas could write different chunks at one position. |
| Store, for each column, the schema version of its last erasure | Exact, but a lake of release 4 has that version only for its last erasure, so the upgrade would need the next option as well. |
| Store the schema versions that are retained or held when an erasure starts | Chosen. An erasure is refused while such a version has a view of its columns, so those views follow every erasure of their columns. The same holds at the moment of the upgrade. |

**Fix.** `Erasures.affects` is the one definition, for the merge, the rollups and the refusal of a past tag. The log records `readable_schema_versions` at each erasure and each of its parts, and at the raise to feature level 5.
That record also moves the chunk numbering to a new range. The range is still chosen by the former, wider rule: otherwise it would return to the first one, in which the chunks of a replay at level 4 are not recognized as obsolete.

At level 4 a replay must equal release 4's, so an erasure that would expose a tag is refused there. A tag that is already exposed stays so until the upgrade, and one that is already wrong needs an offline rebuild after it.

**Cost.** A list of versions in the manifest, from feature level 5.

**Tests.** `Release4LakeTest`, whose lake has such a tag, rebuilds offline after the upgrade and after a third erasure. `EraseAfterChangesTest.snapshotOfAViewThatFollowsAnErasureCanBeTaggedAfterAnother`.
