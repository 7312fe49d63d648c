# core-8: a payer names the fee of the hub's own claim

**Found** by the model that tested the core. An HTLC of 12,000,000 sat came with a prepaid claim that paid half of it. The hub wanted coins worth that fee, had less, and published the prepaid claim.

**Cause.** Coins had to match the prepaid fee, whatever it was, and any refusal by the wallet sent the prepaid claim.

**Fix.** Coins need match only five times the market's rate. A node that keeps a reserve sends a dearer prepaid claim only in the last 3 blocks. One with no reserve still sends it when refused: it may not run again, and it has judged the fee before it showed the preimage.

**Test.** `TestAPeerCannotNameTheFeeOfOurClaim`.

The test was later seen to fail with the fix taken out.
