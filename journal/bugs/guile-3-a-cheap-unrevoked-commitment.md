# guile-3: a peer robs a phone with a cheap commitment that it has not revoked

**Found by** the model that played dishonest peers. An opener had its own commitment signed with the payment at 1 sat/vB, and then raised only the phone's. It parked the cheap one, and took back 800,000 sat at no risk.

**Cause.** The phone judged a payment by the rate of its own commitment alone.

**Fix.** With over 100,000 sat coming in, every unrevoked commitment must pay the market.

**Test.** `TestAPhoneWithNoCoinTakesNoPaymentWhileItsPeerHoldsACheapCommitment`. The tester's script and its control pass.

**Tried first.** The rule for every amount failed an honest payment that crossed a rise. Holding the phone's signature for a second, until the rise came, mended that, but delayed the refusal of a hub that never raises, and took a timer.
The bound of 100,000 sat is the one that splices and revoked commitments have, and needs neither.

**Cost.** A large payment that crosses a rise in fees is `busy` once.
