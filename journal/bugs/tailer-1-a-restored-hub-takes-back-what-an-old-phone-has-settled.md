# tailer-1: a restored hub collects a forward, and also takes it back from a phone that runs c30e0fd

**Found** by the model that tested the fix of tiller-2, which caused it. Rank 2. It was in no release.

**How it showed.** The payee had settled with the lost state, closed when it was asked to, and slept past the expiry. The payer lost 300,636 sat, the invoice was `reversed`, and the hub kept the money.

**Cause.** That fix trusted any spliced peer that names its point to give its preimages too. c30e0fd has no `paid_htlcs`.

**Fix** (`NameNewer` in `onchain/unread.go`). The point of such a peer serves only to collect. Nothing is timed out on it, until the peer has been upgraded and sends its list.

**Test.** `TestARestoredHubLeavesAForwardToASleepingPayeeThatCannotSayItHasSettled`.

**Cost.** [tiller-2](tiller-2-a-restored-hub-loses-a-cancelled-forward.md) is back for such a payee: the restored hub bears the loss, and not its customer.
