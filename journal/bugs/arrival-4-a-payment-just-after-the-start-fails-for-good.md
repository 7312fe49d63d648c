# arrival-4: a payment just after `Start` failed for good

Found by the model that tested a wallet's life.

**How it showed.** It was `insufficient_funds`, though an earlier payment had failed while the app was closed.

**Cause.** The first payment went once the channel was online, a round trip or two before the failed HTLC was removed.

**Fix.** `firstContact` also holds what the balance cannot yet afford while a channel has an HTLC of ours, or a splice to lock, within the same 5 s.

A hub that took longer than that still caused the old answer, and so could any reconnection. So `insufficient_funds` is now `busy` if the payment would fit with the money that only awaits the hub's word:
our HTLCs from before this connection, those that the hub has failed, and a splice that is deep enough to lock. A ping would not do as proof that the hub has told all, since any input counts as its answer.

**Test.** `TestAPaymentAfterAStartWaitsToHearThatAnEarlierOneHasFailed`, `TestAHeldPaymentDelaysOnlyWhatNeedsItsMoney`, and the scene "the hub is slow to tell of an earlier failure" in `TestEveryKindOfPaymentMeetsEachSceneAlike`.

**Cost.** If an earlier payment is truly held, and from an earlier connection, the refusal is `busy` until that has ended, and comes up to 5 s later.
