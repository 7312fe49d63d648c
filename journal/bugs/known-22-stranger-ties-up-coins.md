# known-22: a stranger ties up the coins of a hub that sells channels, for free

**Found** by the authors, and shown by the model that tested the wallet, which also found that overpaying bought twice the channel.

**Cause.** The hub publishes a funding before the payee has claimed anything, and node keys and refused payments are free. The channel was sized by what was paid, and the fee by what was ordered.

**Fix.** Only in part. The channel is sized by the order, which halves the worst case. And the control group now keeps the unpaid channels of the whole hub, each put down to the channel that its payment came in by (`control/unpaid.go`).
They stop at `max_unpaid`, or at a quarter of the wallet. A payer that has one already gets only the first half of either. So one channel of a stranger's ties up an eighth of the wallet, where it could take all, and it keeps out no payer that has none unpaid.
Each further unpaid channel takes another channel with the hub, which is not free. A new leader of a shard names its unpaid channels, so those of 5e3de31 count too.

**Wrong first.** The places were still dealt to the shards, and a payer that owed got half of a shard's. Seed 1 of the simulator's `first-payments` then kept an honest user out, beside two unpaid channels that had fallen on one shard of four places.
The count is now the hub's, and 300 seeds pass.

**Cost.** A first payment that is overpaid by more than the spare room is refused. A hub that gets all payments through one node can have half as many unpaid. With a small wallet a crowd takes turns, in more transactions.
One record and one letter for each sale, and a letter a second for each payment that waits.

**Tests.** `TestOverpayingBuysNoLargerChannel`, `TestAStrangerKeepsNoOtherPayersNewUsersOut`, `TestUnpaidChannelsHoldOnlyAShareOfTheWallet`, `TestUnpaidChannelsThatAreNotOnRecordAreCountedAtAStart`.
`TestNewUsersOfOnePayerTakeTurnsAtASmallWallet` guards the honest crowd.

## Given up

The stranger still ties up its eighth for nothing, and keeps out the users who are paid through the same node: `TestOpenBugAStrangerHasChannelsOpenedAndKeepsNewUsersOut`. The tester's script, which wants nothing tied up, still fails.
The bounds were built. The designs below were reasoned about by three models, and one was tried in part.

Until the preimage comes, a stranger and a new user look the same: a fresh key, and a payment that may come over the same channel. A phone of 5e3de31, as any of bLIP 52, shows the preimage only for an HTLC in a channel whose
funding txid is fixed. So the hub must name coins for it first, for free, and there are three things that it can do with them.

| The coins are | Then |
| --- | --- |
| Spent by a published funding, as now | A stranger ties them up for a day |
| Held for an unpublished funding | It can share nothing and have no child, so each waiting user holds a whole coin, and 16 held payments stop all sales. A short timeout does not help: the stranger starts the next for nothing, and a phone that claims late has shown its preimage for a channel that never comes |
| Shared by unpublished fundings that conflict | A stranger holds nothing. But of two honest users who claim at once, one is paid in a channel that can never be mined, and has only the hub's word for another. That turns a denial of service into a risk to money in plain use |

The second row was then tried on the wallet alone, with a hub's 16 coins of 50,000,000 sat and fundings of 100,000. Published, 320 fundings fit between two blocks. Unpublished, the 17th was refused, and 1,600,000 sat of
fundings had reserved all 800,000,000. That is worse than the bug, so the rest of it was not built.

Other ideas do not reach the cause. Asking the payee first stops only an honest program. So does holding the funding back for a few seconds: a first payment may be for a hold invoice, so one that is only held must be funded in the end,
and the stranger refuses then. Closing the oldest unpaid channel to make room frees nothing for 720 blocks if its peer is away, and lets the stranger make the hub pay for two transactions as often as it likes.

**A spliced phone could show its preimage before any channel exists.** That was built, and did keep such phones from being locked out. It brought two ways to lose money, and [was undone](cashier-1-paying-ahead.md).

## A bound on the fees

The bounds above limit what is tied up at one time, and a stranger could repeat that every day at the hub's expense. The control group now nets the fees of channels that closed unpaid against the
opening fees earned, by days, and stops selling at a loss of 100,000 sat in two weeks (`control/salelosses.go`, `TestChannelsThatAreNeverPaidForCostABoundedSum`). One limit for all would let one stranger stop
all sales cheaply, so a payer that has brought a loss is stopped at half. Channels that are still unpaid do not count: an honest crowd of 480 would reach the bound before its first payment ended.
So one large batch can pass both limits, and then stops sales for two weeks. The lock-out stays open, for the reasons above.
