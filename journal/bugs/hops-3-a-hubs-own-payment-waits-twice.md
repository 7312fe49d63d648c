# hops-3: a hub's own payment to a sleeping phone waited twice

Found in 0.6.0 by the model that tested forwards amid settlements, on the real programs.

**How it showed.** It failed after 40 s and two wakes, where a forward took 20 s and one.

**Cause.** The end of a hold was noted only for a peer with several channels, so the route to the payee by its id was held again. So was the trampoline that follows an offer's path.

**Fix.** Every lapse is noted, and `shard/lapse.go` tells the next route of an attempt from the next attempt. See [the design](../one-idea-of-waiting.md).

**Test.** `TestEveryKindOfPaymentMeetsEachSceneAlike`, in the scene "the payee sleeps".

**Cost.** About 100 bytes for 10 s after each hold that runs out.
