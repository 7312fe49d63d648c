# closes-10: a `closed` channel becomes `force_closing` again

**Found** by the models that tested closes and the record. The `close` row left the export, and came back with a later time.

**Cause.** `Settled` waited for every spend to be 3 deep, also the peer's spend of an output that we had left to it.

**Fix.** `resolvedAt` counts such an output from when we left it. A channel still reopens if there is money of ours to claim after all, which `closed` would deny.

**Test.** `TestAClosedChannelStaysClosedWhenThePeerTakesWhatIsItsOwn`.

**Wrong guess.** The 100 blocks before the records go were first counted in the same way. A close was then deleted in the block that mined a late timeout of ours, before it had entered the gain.
