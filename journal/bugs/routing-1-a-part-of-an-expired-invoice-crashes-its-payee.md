# routing-1: a part of a payment to an expired invoice crashes its payee at every start

**Found by** the model that tested routing. A node held one part of a payment and stopped. The invoice expired, the channel was force-closed, and the node then panicked at every start. A phone in that state could not punish its hub.

**Cause.** `Switch.Withdraw` saw that it held the part, and then read the invoice. Reading an invoice whose time is up expires it and gives its parts back, so `abandon` got a nil set. A shard reads the blocks that it has missed before it looks at the clock, and nothing was stored before the panic, so each start met the same block.

**Fix** (`htlcswitch/receive.go`). `Withdraw` and `abandon` read the invoice first, and look for the set afterwards. The `unclaimable` letter and `withdrawHeld` both come through `Withdraw`. The other readers of an invoice already had that order. Neither function assumes any longer that the invoice is still stored. A node that 0.4.0 left crashing starts, since nothing wrong was ever stored. It costs nothing.

**Not done.** Making the read pure would have every caller ask for the expiry itself, and one that forgot would accept a payment to an expired invoice. That is worse than the order kept here.

**Test.** `TestACloseFindsThePartOfAnInvoiceThatHasExpiredMeanwhile`, which panics without the fix.
