# roll-13: a rehearsal's copy replaced the real machine's mark

**Found by** the model that read the journal and the manual.

**How it showed,** by reading. A copy that kept its `[vault]` settings stored its own mark once it served. The real machine was then stale at its next start. A copy that met a peer also had their channel closed.

**Cause.** Nothing told a copy whose original is still running from a true restore.

**Fix** (`freshness/remote.go`, `replica/remotemark.go`). A running machine stores its mark each second. A start that the vault's mark accuses now watches it, and is refused if it changes twice. That comes before any write and any peer, so it prevents both.

The lead was only to leave such a mark alone, which would still have let the copy meet the peers. Watching at every start would slow each restart, and would let a vault stop a sound hub by replaying its marks.

**Tests.** `TestOnlyACopyIsRefusedWhileTheRemoteMarkAdvances` and `TestOneLateMarkIsNoSignOfARunningMachine`. It was also played once on the real programs, in a scene that rests on the real clock and so is not kept.

**Cost.** A true restore or [a move](relic-1-a-copy-of-a-quiet-hub-starts.md) starts 2 s later.

**What is left.** A copy has the bytes and the surroundings of a true restore if it has no vault, or its original is stopped or has served nobody since its start (`TestOpenBugARehearsalReplacesTheMarkOfAMachineThatIsStopped`). A cluster's empty disk is never refused, since it may replace a machine that hangs.
Only the operator knows that such a start is a rehearsal. A flag that says so would be a new mode of the node, and would not help one who forgets it.
