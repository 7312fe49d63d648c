# dates-1: an invoice that is dated after the restore

**Found** by the simulator, at seed 11 of `lost-closes`, once checks-1 had it judge restored nodes.

**How it showed.** A phone paid an invoice, and was restored from an older backup 14 s later. Its client repeated the payment, which read `failed` although the lost state's HTLC had delivered the money.

**Cause.** A restored node refuses an invoice that is dated before the restore. The payee's clock was some 40 s ahead of the payer's, so this one was dated after it.

**Fix.** The hub had already named that HTLC to the phone. For 30 days after a restore, a payment of which the node has no record is `unknown` if a peer has named an HTLC of ours with its hash.

**Test.** `TestARetryOfAPaymentThatThePeerNamesIsUnknownWhateverItsInvoicesDate`. Its first version passed without the fix, because no time went by between the restore and the retry.

**Still open.** No peer names a payment that had finished, and a retry can come before the peer is back. On a node of several shards, an HTLC that is still in flight counts only on its hash's shard.
`TestOpenBugARetryOfAFinishedPaymentFailsIfItsInvoiceIsDatedAfterTheRestore` shows the first. A margin on the date would cover all three for small errors of a clock, but it would refuse
every new invoice for that long. I did not try it.

**Cost.** For those 30 days, each new payment of the node's own looks through its shard's active channels.
