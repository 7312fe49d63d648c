# servers-15: the hub's server made a light phone hold 1.2 GB

Found by the model that tested chain servers.

**Cause.** The limits counted bytes on the wire, and an empty witness item has one there and 24 in memory.

**Fix.** They count memory. Witnesses past 20,000 items are dropped before decoding. If that drops one that we watch, its check fails, and the transaction is downloaded again with that witness kept.
Refusing such a transaction would have let a miner blind the phone, since consensus allows one.

**Tests.** `TestPaddingIsNotDecodedAndHidesNoWatchedWitness` and `FuzzDropPadding`.

That limit let one block blind a phone, and is now 8 items for each input: see [daily-6](daily-6-padded-dust-blinds-a-light-phone.md).
