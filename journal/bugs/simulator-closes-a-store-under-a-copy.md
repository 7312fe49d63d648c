# simulator-closes-a-store-under-a-copy: the simulator panics in about one seed of 500

**Found by** the model that mended splices, in a sweep.

**How it showed.** Pebble panicked with "element has outstanding references" when a crashed machine was given another disk.

**Cause.** The simulator's, and not the product's. A crash closes its Core only after the turn, and the swap of the disk closed the store first. The Core still had a snapshot open for another
machine's copy. That became likelier when [a source began to keep a copy for a minute](raft-4-copies-restart-on-a-slow-disk.md).

**Fix.** The store's owner closes the crashed Core first. A Host always did.

**Shown by** `splicelab sim --seed 232 --corner closes-amid-splices --without long-storm` at 343dde4, which passes with the fix. It has no test of its own, since a seed's course changes with the code.
