# links-6: a force-close on an unmined splice is never mined, and ends the alarm that advised it

**Found by** the model that tested the links with other nodes. A splice paid 2 sat/vB in a market of 8, and 9,500,000 sat were held 1,200 blocks after the close.

**Cause.** With no HTLC at stake a commitment left the splice under it to whoever had published that, also when that was us, and for good.

**Fix.** After 6 blocks its child pays what the splice lacks. The limit is that of any transaction with no deadline, with up to 1,000 vB of the splice counted in, so a member does not pay for a large settlement. A close that has waited 144 blocks for a splice has an alarm.

**Tests.** `TestACloseWithNoHTLCPaysForASlowSplice`, `TestACloseThatLongWaitsForASpliceHasAnAlarm`.

**Cost.** We may pay for a peer's small splice, or a small settlement that its hub leaves, within that limit.
