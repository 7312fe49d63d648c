# relics-2: a phone with no coin holds a payment while the market passes its commitment

**Found by** the model that tried to break the fixes of ploys. A phone held 800,000 sat while the market crept from 30 to 40 sat/vB, past a commitment at 34. The app settled and was told `paid`, and the silent payer took the money back.

**Cause.** The commitment's rate was checked only when a payment arrived, and the early close only counts settled ones.

**Fix** (`channel/held.go`). With over 100,000 sat coming in, settling is `unavailable` while the commitment pays less than the market and no coin is held for it. The refusal asks the wallet for a coin.
If nothing mends it, the invoice is cancelled with 14 blocks left, as any is. The finder's script now ends so, and its invoice is never `paid`.

**Tests.** `TestAPhoneSettlesNothingLargeThatItsCommitmentCouldNotEnforce`, `TestAPhoneSettlesASmallPaymentInAnyMarket`.

**Cost.** An app that wakes after fees have doubled must repeat its call once the hub has raised the rate. On a closing channel it waits for the block that mines the close.

A tester (sieve-2) then showed a larger one between honest ends. A phone with no coin had opened its channel and spent its side, so its commitment stopped at 35 sat/vB. The market passed that while it held 300,000 sat.
Settling was `unavailable` for 140 blocks, and the payer was refunded. Before the fix an honest hub would have paid. That is kept: the same payment would be `busy` if it arrived then, the alarm asks for a coin, and nobody loses money.
Trusting a hub that is connected would bring the theft back, since a cheat looks the same until it has the preimage.

**Not covered.** A revoked commitment that the peer could park is not counted, so that stays in [spike-2](spike-2-parked-commitment-robs-a-phone.md). An honest hub cannot mend that, and a channel that the phone opened has one as soon as the market doubles.
