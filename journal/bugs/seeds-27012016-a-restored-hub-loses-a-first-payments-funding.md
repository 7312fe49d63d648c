# seeds-27012016: a restored hub lost the funding of a first payment's channel

**Found by** the simulator: `splicelab sim --corner impostors --seed 27012016` at 20fe5a18.

**How it showed.** A hub collected a newcomer's first payment, and was restored before the channel's funding had reached a mempool. The channel could never confirm or close. The invoice ended `unknown`, the hub kept 256,071 sat, and it said nothing.

**Cause.** Only the lost disk had the funding. The hub learns of the channel from its backup with the peer, and of the payment from the peer's receipt, but then waited for a close.

**Why it is not repaid.** A repayment needs three things that the hub lacks.

| It must know | Why it cannot |
| --- | --- |
| That the funding will never be mined | It does not know the inputs, so it cannot see or make a double spend. A miner may have the transaction |
| The peer's balance | A receipt is only a word, and leaves out what the peer has spent since. The backup has no balance |
| That a lost state has not repaid it | That state may have given the funding up and opened another channel, whose amount the hub again lacks |

A note like [that of a push](push-1-a-restored-hub-forgets-a-push.md), with the funding's inputs, would settle the first. It would have to be sealed again at each payment to settle the second, and a peer can show an old one.

**Fix,** which only reports (`recovery/channels/lostfundings.go`). If a peer resumes a lost channel that we funded, and gives receipts for it, the hub waits 144 blocks for its close. It then logs an error with the peer, the sum and a hash. That needs format 10.
A peer that simply does not close gets the same line, and a phone that gives no receipts gets none.

**Tests.** `TestARestoredHubReportsAFirstPaymentWhoseFundingItHasLost`. `TestOpenBugARestoredHubKeepsAFirstPaymentWhoseFundingItHasLost` has the money. The simulator excuses such a payment only if the funding was never mined and the hub has logged that channel.

**Cost.** One write for each such channel, and a pass over each block's inputs while one is awaited.
