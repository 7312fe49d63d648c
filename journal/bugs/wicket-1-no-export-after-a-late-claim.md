# wicket-1: after a force-close with a payment in flight, a phone with no network cannot export

Rank 4. **Found by** the model that tested the last fixes of the wallet. The second fix of [feints-2](feints-2-a-phone-with-no-network-cannot-export.md) caused it, and no release has it.

**How it showed.** The hub claimed the HTLC some blocks after the phone's own sweep. The phone was stopped in good order, and its export was `unavailable` when it started with no chain server.

**Cause.** The wallet had read the close's last block, but had stored its place only at its own sweep. So it resumed behind the close.

**Fix** (`control/control.go`). A node stores its wallet's place at each block that is the tip. At first only a phone did, because the added record changed the course of the simulator's seeds.

**Cost.** One small write a block.

**Tests.** `TestAPhoneThatHasReadTheEndOfACloseExportsWithNoChainServer` and `TestAHubThatHasReadTheEndOfACloseExportsWithNoChainServer` fail without the fix.
