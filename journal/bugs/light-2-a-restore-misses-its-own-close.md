# light-2: a light restore misses the phone's own close after many splices

A light phone must name a script to find a transaction. A commitment of ours has two that do not depend on its number: the peer's balance, and our anchor. If the peer has no balance, only
the anchor is left. Its key changes with each splice, and the restore tries the first 64 keys.

It is open. The peer's backup has a fixed format with no key index, and each further key costs a subscription with every server. The money stays in the commitment, and a restore with a Bitcoin node sweeps it.

Test: `TestOpenBugALightRestoreMissesItsCloseAfterManySplices`.

**Narrowed.** A peer's lost channels now share 1,024 keys, so a phone with one channel is safe up to about 340 splices (`TestALightRestoreFindsItsCloseAfterDozensOfSplices`). With 520 splices the restore still missed the close.
The open test uses 16 channels, which leaves each the old 64 keys, because 520 splices take minutes.
