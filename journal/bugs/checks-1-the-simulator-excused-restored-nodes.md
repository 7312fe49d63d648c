# checks-1, checks-2, checks-3, checks-7 and checks-8: the simulator excused restored nodes

**Found by** the model that listed what was known to be wrong with 0.4.0.

| Gap | What got through | The rule now |
| --- | --- | --- |
| checks-1 | A restored node's wallet, export and statuses were not checked | Its coins and its export are, and both ends' statuses are held to where the money went (`checkAfterRestore`) |
| checks-2 | A restored hub could lose any forward on a channel or a splice that was younger than its backup, and any relay that was settled off chain | Only a peer that is not spliced, has vanished or has lost its own disk excuses that |
| checks-8 | The count of money had only a floor, and allowed any fee | `exact.go` holds each close's outputs to the wire, each claim's fee to the market, and the wallets to the chain |
| checks-1, checks-8 | A restored wallet could end with any sum, and a sound one with too much | `accounts.go` bounds each wallet from both sides, by the wire and the chain alone |
| checks-2, checks-7 | Any output of up to 3,000 sat could stay unspent, and so could any of a restored node's or of an HTLC transaction | `leftovers.go` excuses only one that the market makes worthless, or that stale-1 or operator-11 explains |
| checks-3 | A restored phone that published a revoked commitment counted as a liar. It was then not checked, and even began to lie on the wire | It stays honest, so its wallet, account and export are checked |

**Test.** `TestTheExactCountCanFail`. The rule on unspent outputs found [a payment that a restored phone left in a close](receipt-1-holes-in-the-receipts.md#closes-with-no-balance). The new corner `seed-hub` restores a hub from its seed, and found [seed-retry-1](seed-retry-1-a-paid-invoice-read-failed.md).

**Cheats against a stale hub** (checks-2) are played by the corner `stale-cheats`, in `TestAStaleHubPunishesWhatItsBackupCan`. The hub must punish whatever was revoked before its backup.
Of a later commitment it must sweep its own balance, and unlisted-2 excuses only that commitment's other outputs.
The first scene was wrong. In seed 5 a reorg put a splice that the hub had forgotten in the place of the cheat, whose peer had left for good, so that nobody could close the channel. This corner's miners now pick no such rival after the restore.

**Still open.** For the same reason no peer loses its disk or begins to lie once the hub is stale, and only a peer with one channel cheats it. A keysend that is repeated after `recover` may still fail, since it has no date by which to know it for a repeat.
[Another entry](checks-6-repeats-and-overrides.md) has checks-5, 6, 9 and 10.
[A third](checks-3-checks-that-had-been-loosened.md) has the rest of checks-7.
