# core-2: a peer parks a cheap commitment in the mempool, and an HTLC is both collected and taken back

**Found** by the model that tested the core. The payer published its commitment without the HTLC, or a revoked one, at 1 sat/vB. At the expiry it replaced that by the one with the HTLC. The hub lost 900,890 sat.

**Cause.** The hub paid only for unrevoked commitments that held an HTLC, and counted only those HTLCs as at stake.

**Fix.** The stake is every HTLC of the channel, whichever commitment is paid for. All unrevoked ones get a child. The mempool is asked in each block, and a revoked one that it shows gets a child too.
Where we have no anchor in it, the child is the penalty: the revocation path of `to_local` has no delay (`onchain/parked.go`).

**Test.** `TestAParkedCommitmentIsPaidFor`.

**On a server without `gettxspendingprevout`** a revoked one was at first not seen, and its txid cannot be rebuilt, since old balances are not stored. btcd has that call, but not for its limited user.
The client then lists the mempool and keeps each transaction's inputs (`chain/pool.go`). If the server refuses that too, it asks the fallbacks. A failed download of the spender had also passed for an empty mempool.

**Tests.** `TestAMempoolThatCannotBeSearchedIsRead`, `TestAFallbackShowsAMempoolThatTheServerHides`, `TestAFailedDownloadHidesNoSpender`, and the limited user in `TestBtcdClient`.

**Cost.** On such a server the first look after a start downloads the whole mempool, and later ones what is new. A phone looks at each start, and revokes nothing until it has the answer.

**Rejected.** Asking `gettxout` first whether there is a spender: btcd's ignores spends in the mempool.
