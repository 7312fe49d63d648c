# cashier-1, cashier-2, cashier-4 and cashier-5: paying ahead for a channel lost money, and was undone

**Found by** the model that attacked an attempt at [known-22](known-22-stranger-ties-up-coins.md). No release had them.

After 30 s behind a bound on unpaid channels, the hub offered a first payment as it does a push. It collected that with the phone's preimage, and owed a new channel with that balance. Nothing was spent before the payment,
so no stranger could keep such a phone out. It took about 150 lines, and passed a crash at every message.

| Bug | What happened | Why |
| --- | --- | --- |
| cashier-1 | The phone's `accept` rules refused the channel that it had paid for | A debt's channel is not of the offered size, and the invoice named no channel of that peer's |
| cashier-2 | The hub could close that channel at once, and ignored its own largest size | A debt has no order |
| cashier-4 | A cluster that was restored from its seed kept 600,000 sat | The note was read only if the hub's history had changed, and a cluster's count of overrides can repeat |
| cashier-5 | A restored hub paid 594,000 sat twice | Its server's mempool lacked the first funding |

**Fix.** The attempt is undone. The first three could be mended, but not the last against a dishonest phone. A push's note is safe because a final close shows that no splice has paid it, and here there is no channel to close.
Without the note, a restore loses the customer's money instead. Either is worse than the bug, which only denies service.

**Test.** `TestOpenBugAStrangerHasChannelsOpenedAndKeepsNewUsersOut` shows known-22 for a spliced phone again.
