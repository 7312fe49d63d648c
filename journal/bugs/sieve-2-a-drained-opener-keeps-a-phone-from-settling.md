# sieve-2: a phone with no coin cannot settle a held payment, though its hub is honest and connected

**Found** by the model that tested the fix of relics-2, which caused it. Rank 3. The opener had spent its side, so the commitment could not follow a rise in fees. Settling was `unavailable` for 140 blocks, and the payer was refunded.

**Fix.** A plain HTLC really cannot be enforced there, and settling it would undo [relics-2](relics-2-a-phone-with-no-coin-holds-through-a-rise.md). One with a claim window can: the phone
waits for fees to fall, and a claim on the hub's commitment needs no coin. So the check now applies only to plain HTLCs.

**Test.** `TestAPhoneWithNoCoinSettlesAWindowedPaymentInASpike`.
