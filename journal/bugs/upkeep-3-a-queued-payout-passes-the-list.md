# upkeep-3: a queued payout passes the list of addresses

Found by the model that tested the operator's tools. A splice-out was queued, `wallet.allowed_addresses` was set without its address, and the restarted hub signed and sent it.

**Cause.** Only the machine that took a call checked the list. Nothing looked at a stored request, and a machine without the list passed a call on to a leader that had it.

**Fix.** `op.AllowedScripts` goes to every group, and each checks it where it would sign.

- The wallet checks a withdrawal.
- A shard checks a new splice-out or close, fails a stored splice-out before each step of its channel, and plans no share for one. A batch that held it is left, and its other payouts join the next.
- A close to such an address is not negotiated, and has an alarm. Paying the wallet instead was rejected: the peer may already have our `shutdown`, whose script BOLT 2 fixes.

A transaction that we have signed, or must sign to end a pause, can still be mined or replaced. If it dies, its request fails.

**Tests.** `protocol/settlement/allowed_test.go` brings the list in at every turn of a settlement, and covers a standard splice, a close and the groups' own refusals.

**Cost.** One test of a length in each step of a channel.
