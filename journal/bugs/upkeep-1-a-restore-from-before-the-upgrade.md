# upkeep-1: a cluster that is restored from before its upgrade runs at the old format

Found by the model that tested the operator's tools. A hub of 0.5.0 was copied, upgraded, finalized and then restored from the copies. It ran at format 8, did not know a payer's delayed refund in a close, and lost a forward of 150,016 sat.

**Cause.** A cluster's directory stays at its format until the operator finalizes. A stale one cannot know that its lost state was finalized, and left things of the newer format with its peers. That scene went with the checks of format 9, but each new format would bring it back.

**Fix.** `halt.Gate` tells the node when a group starts halted, before the group loads anything, and the node raises the format on the spot. A group that a peer's proof halts does so once the halt is committed.

Two other places were rejected. The machine's own mark would finalize a sound cluster in the middle of an upgrade, because of one old disk. `Recover` is too late, since a halted hub already reads closes.

**Tests.** `TestAClusterThatIsRestoredFromBeforeItsUpgradeFinalizesAtOnce` also shows that one stale disk finalizes nothing.

**Cost.** A stale cluster that is started on a mix of releases stops its older machines, which say to start the newer program. With no mark and no declaration, the step that brings the first proof still runs at the old format.
