# tapes-2: a phone's first HTLC for any offer beyond its hub is always refused, so the payment does not go on if the app closes

**Open.** Found by the model that tested the clients and recorded their calls, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/tapes-2.py`, which `TestOpenBugScripts/tapes-2` plays.

**Rank 4.** It takes plain use, with every setting at its default. No money is lost.

**Steps.** Two spliced hubs are each other's routing peers. A phone of the first pays an offer of a wallet at the second. The app is closed once the hub has the committed HTLC.

**Promise.** N3: a trampoline payment "goes on if the app closes". payments.md: "the app may close once the HTLC is committed". internals/payments.md: "Once the phone has committed to its HTLC, the payment no longer needs it." A higher price is only for routes that cost more than the default one.

**Got.** The hub fails the HTLC at once ("the route could tie up the money until block 558, and the limit is 556") and names a price with a longer delta. The payee gets nothing, in 2 runs of 2. A BOLT 11 invoice of the same wallet is paid (the control).
An app that stays open does not notice, but every such payment takes two HTLCs, and leaves a failed forward in the hub's history. A small one also costs more than the stated price (N1), since the named price has a margin: 2,272 msat for an offer of 100 sat, and 2,100 for an invoice of the same wallet. By the code, an app that is not woken within the payment's 60 s finds it failed as `unavailable`.

**Cause.** `Sender.blindedOrder` (`internal/protocol/payments/blinded.go`) sets the recipient's expiry to the height plus 6, because a path's delta has the payee's own in it. The phone then adds the trampoline's 576 blocks to that. So the payee's 146 blocks come out of the hub's 576, which they do not for a BOLT 11 invoice. A spliced path has 288 + 146, and the hub keeps 288, so 722 are needed even when the payee's hub is a direct routing peer.

**Lead for a fix.** Have the phone add the delta of the paths that it passes on, or at least the payee's share of it, to the price's delta, up to the limit of 2,016. The same holds for lnd's blinded invoices.
