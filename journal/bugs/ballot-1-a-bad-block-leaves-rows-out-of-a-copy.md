# ballot-1: a bad block left rows out of a new replica's copy

**Found by** the model that tested the hub's Raft and storage in 0.6.0.

**How it showed.** One block of the leader had rotted unseen, and another machine started on an empty disk. Its copy was installed with no error, and when it led, the hub listed 10 of 150 paid invoices.

**Cause.** A cursor looked at pebble's error only when it was closed, and went on with the rows in memory until then. A copy without the penalty history seeks past that history, and pebble forgets an error at a seek.

**Fix.** `cursor.check` follows every move that finds no key, and the first error ends the cursor. So what a reader has been given is always a prefix of the rows.
`Snapshot.Read`, `Pinned.Read` and `ReadHistory` return the error. `Pinned.Get` and `Scan` panic with it, as a row that cannot be decoded does. `BadReads` and the callers' checks after a read are deleted.

A hub that already has such a copy [finds it at its next comparison](../scrubbing.md#holes-that-060-has-left) in format 10, and raises an alert. The holed replicas stop leading, however many they are.

**Test.** `TestAReadThatFailsAnywhereEndsInAnErrorAndNeverInFewerRows` fails each read of each of the seven readers in turn, once and for good. `TestAStartThatCannotReadItsMarksFails` does the same to a start.
`TestCopiesWithAHoleDoNotOutvoteTheReplicaThatHasTheRows` has two holed replicas of three.

**Cost.** A cursor asks pebble for its error once, at its end. Look-ups on the payment path are unchanged.
