# light-2: a light restore missed the phone's own close after many splices

Known from the design of light phones.

**Cause.** A light phone must name a script to find a transaction. A commitment of ours has two that do not depend on its number: the peer's balance, and our anchor. If the peer has no balance, only
the anchor is left. Its key changes with each splice, and the restore tried the first 64 keys.

**First fix.** A peer's lost channels share 1,024 keys, which covers about 340 splices. With 520 the restore still missed the close.

**Fix** (`shard/keyhints.go`). The backup that the peer holds names the index of our key in the funding and in its newest candidate, each rounded down to 32. The search begins there.
The format of one channel's backup is fixed, which was wrongly taken to rule this out: the blob round those backups can grow.

**Test.** `TestALightRestoreFindsItsCloseAfterManySplices` was the expected failure. It has 16 channels, which leaves each 64 keys, because 520 splices take minutes.

**Not chosen.** Following the funding from splice to splice. A settlement has 300 outputs, and nothing shows which is ours until it is spent.

**Cost.** One more message after about every tenth splice of a phone's.

**Left.** A phone that was lost under 0.4.0 has left no hint, and a blob has hints for only 50 channels: `TestOpenBugALightRestoreMissesItsCloseIfItsBackupHasNoHint`. A restore with a Bitcoin node sweeps its money.

**Given up.** Giving each channel all 1,024 keys was tried, and ends the test's scene. With its 16 channels, each start then makes 16,393 calls and moves 3.2 MB with each server, against 1,033 calls and 0.2 MB.
Public servers meter their clients, so that risks the whole restore for a rare case. It also only moves the limit, since the key's index has no bound, and nothing that the phone has shows when to stop.
