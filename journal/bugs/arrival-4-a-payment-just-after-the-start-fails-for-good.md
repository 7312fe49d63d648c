# arrival-4: a payment just after `Start` failed for good

Found by the model that tested a wallet's life.

**How it showed.** It was `insufficient_funds`, though an earlier payment had failed while the app was closed.

**Cause.** The first payment went once the channel was online, a round trip or two before the failed HTLC was removed.

**Fix.** `firstContact` also holds what the balance cannot yet afford while a channel has an HTLC of ours, or a splice to lock, within the same 5 s.

**Test.** `TestAPaymentAfterAStartWaitsToHearThatAnEarlierOneHasFailed` and `TestAHeldPaymentDelaysOnlyWhatNeedsItsMoney`.

**Cost.** If the earlier payment is truly held, the refusal comes up to 5 s later. A hub that takes longer than that to tell of the failure still causes the old answer.
