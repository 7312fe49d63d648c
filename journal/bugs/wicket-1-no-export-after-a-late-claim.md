# wicket-1: after a force-close with a payment in flight, a phone with no network cannot export

Rank 4. **Found by** the model that tested the last fixes of the wallet. The second fix of [feints-2](feints-2-a-phone-with-no-network-cannot-export.md) caused it, and no release has it.

**How it showed.** The hub claimed the HTLC some blocks after the phone's own sweep. The phone was stopped in good order, and its export was `unavailable` when it started with no chain server.

**Cause.** The wallet had read the close's last block, but had stored its place only at its own sweep. So it resumed behind the close.

**Fix** (`control/control.go`). A node that is no hub stores its wallet's place at each block that is the tip.

**Cost.** One small write a block. A hub stores no more than it did, so one that starts with no chain server within 16 blocks of such a close exports only once it has one.

**Test.** `TestAPhoneThatHasReadTheEndOfACloseExportsWithNoChainServer` fails without the fix.

**Left.** `TestOpenBugAHubWithNoChainServerCannotExportJustAfterAClose` shows the hub's case. Having a hub store its place too ends it, and was undone. The added record changes the course of every seed of the simulator,
and the one seed of `TestALeaderDiesAtEveryRecordOfARelay` then had too few records and no payment in parts. That test needs a scripted scene first.
