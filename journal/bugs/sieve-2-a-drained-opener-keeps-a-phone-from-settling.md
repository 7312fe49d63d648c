# sieve-2: a phone with no coin cannot settle a held payment, though its hub is honest and connected

**Found** by the model that tested the fix of relics-2, which caused it. Rank 3. The opener had spent its side, so the commitment could not follow a rise in fees. Settling was `unavailable` for 140 blocks, and the payer was refunded.

## Given up

The payment really cannot be enforced, and a cheat looks like an honest hub until it has the preimage. Undoing [relics-2](relics-2-a-phone-with-no-coin-holds-through-a-rise.md) would trade a refund for a theft.

**Test.** `TestOpenBugAPhoneWithNoCoinCannotSettleWithAnHonestHubThatIsDrained`.
