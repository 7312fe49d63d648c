# vault-1: a first start that fails makes a restored node begin at the tip

**Found** by the model that tested backups and restores. A copy from before the first run was put back, and its first start exited because the chain server was down or a port was taken. The next showed 3,995,976 of 158,997,066 sat, with no warning.

**Cause.** The fix of [operator-3](operator-3-a-copy-from-before-the-first-start.md) read old blocks only if the directory had never been opened. That ends before any group has stored where it begins.

**Fix** (`store/whole.go`, `machine.go`). A file `STARTING` is written before the label loses its `new`, and removed once every group has answered. Until then each start is a first one, also after a kill, and on a cluster's machine that waits for the others.

**Test.** `TestACopyFromBeforeTheFirstStartFindsItsCoinsAfterAStartThatFails`, which fails without the fix. The tester's script passes in both forms.

**Cost.** One more small file at a first start.

**Not taken.** A flag in the label: clearing it would change the imprint, and the next start would take its own files for a copy. Searching the blocks' dates at every start would hold up a phone that is offline.
