# grafts-1, grafts-2: a lone hub's orderly stop leaves first payments, and those that are arriving, to wait for their payees

**Found** by the model that tested the fix of [probe-4](probe-4-an-upgrade-counts-as-an-override.md#an-orderly-stop). Such payments to sleeping phones stayed pending for over 160 blocks.

**Cause.** That fix emptied only the lot. A first payment waits with its order, and an HTLC that is not yet locked in waits nowhere, so the next start doubted both.

**Fix** (`shard/park.go`). The stop refuses the orders' parts too, and forwards nothing more. Each channel stores which HTLCs were arriving. Every state that comes from that disk refuses to forward them, so none needs doubting.
One that an earlier start has doubted stays so.

**Tests.** `TestALoneHubThatIsStoppedRefusesAFirstPaymentThatWaits` and `TestAForwardThatIsArrivingAsTheHubStopsFailsWithoutItsPayee` fail without the fix. `TestAStopRefundsNoForwardThatALostStateMayHavePassedOn` guards the other side.

**Cost.** A forward that comes in the last moment before the stop is `busy`, even if its payee is awake.

**Not taken.** Waiting for the rounds under way: a slow or silent payer would still leave some.
