# known-22: a stranger ties up the coins of a hub that sells channels, for free

**Found** by the authors, and shown by the model that tested the wallet, which also found that overpaying bought twice the channel.

**Cause.** The hub publishes a funding before the payee has claimed anything, and node keys and refused payments are free. The channel was sized by what was paid, and the fee by what was ordered.

**Fix.** Only in part. The channel is sized by the order, so the worst case is halved. `max_unpaid` and `token` still bound the rest.

**Cost.** A first payment that is overpaid by more than the spare room is refused.

**Tests.** `TestOverpayingBuysNoLargerChannel`.

## Given up

No design was built. One model argued that none works, and a second tried to refute that; this is what stood. `TestOpenBugAStrangerHasChannelsOpenedAndKeepsNewUsersOut` shows the bug.

Until the preimage comes, a stranger and a new user look the same: a fresh key, and a payment that may come over the same channel. A phone of 5e3de31, as any of bLIP 52, shows the preimage only for an HTLC in a channel whose
funding txid is fixed. So the hub must name coins for it first, for free, and there are three things that it can do with them.

| The coins are | Then |
| --- | --- |
| Spent by a published funding, as now | A stranger ties them up for a day |
| Held for an unpublished funding | It can share nothing and have no child, so each waiting user holds a whole coin, and 16 held payments stop all sales. A short timeout does not help: the stranger starts the next for nothing, and a phone that claims late has shown its preimage for a channel that never comes |
| Shared by unpublished fundings that conflict | A stranger holds nothing. But of two honest users who claim at once, one is paid in a channel that can never be mined, and has only the hub's word for another. That turns a denial of service into a risk to money in plain use |

Other ideas do not reach the cause. Asking the payee first stops only an honest program. A quota for each payer's channel is passed with two, or with about six if half of the places are kept for channels that have none unpaid, and it starves
the users behind the stranger's own upstream peer.

**What the second reading did refute** is that nothing at all could help. A phone already trusts the hub until 3 confirmations, so a new protocol could have it show the preimage before any channel exists. A stranger could not keep such
phones out. That is a new feature, it cannot serve hold invoices, and it frees no coin while the hub still serves released phones, since the stranger would pose as one.
