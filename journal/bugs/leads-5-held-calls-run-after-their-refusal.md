# leads-5: a withdrawal, an opening and a splice-out that were held up run after their keys were refused

**Found** by the model that tried other testers' leads: a cut-off machine later sent 30,000,000 sat under a key that had been answered `insufficient_funds`.

**Cause.** These methods stored no refusal, and had nothing like an attempt number.

**Fix.** They use [the count of refusals](payments-4-held-call-pays-after-a-failure.md), as do `BuyInbound`, `RunSettlement` and `CreateInvoice`. Some refusals are
made on the caller's machine: no coins for a splice-in, a price above the limit, an expired invoice. Those are sent to the owning group, which either
counts them or answers with what the key has done. That replaced three look-ups that each asked the same question with a gap.

**Cost.** A round trip more for such a refusal.

**Tests.** `TestAHeldCallDoesNothingOnceItsKeyHasBeenRefused`, `TestAHeldCallHearsOfALaterSuccess`.
