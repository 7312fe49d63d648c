# sim-3: a payment that never left is called `unknown`, after a crash in a cooperative close

**Found** by the simulator, in one of 800 fresh seeds (860089, in a corner). Rank 4: the answer is not false, but a sound disk knew better. It was not shown on the real programs.

**Cause.** A phone had parked the payment, signed a close, and crashed. A parked payment is doubted after a start, in case the disk is old. A cooperative close beside it then looked like one that the disk had forgotten.
My first guess was that day's change to review-1, since the seed passes before it. The trace cleared that: the seed only takes another course.

**Fix** (`Channel.Doubt`). A channel that has stored its address for a close doubts no payment of ours that it does not have, since no later state can have taken one.
My first version spared its unsigned offers too, which a later state can still have signed.

**Test.** `TestAPaymentThatWaitedBesideASignedCloseIsNotCalledUnknown` replays the seed, so a change to the simulator can take its scene away. **Cost.** None.
