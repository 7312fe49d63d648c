# arrival-9: an upgraded wallet's history counted a repayment twice

Found by the model that tested a wallet's life.

**How it showed.** A `receipt` and an `open` each had 396,000 sat.

**Cause.** Only a new channel stores what it repays.

**Fix.** An arrival that nothing else has delivered is set against a later opening by the same peer. See [one ledger](../one-ledger.md).

**Test.** `TestAnOpeningOfFormat8IsMatchedWithThePaymentThatItDelivered`.

**Cost.** None.
