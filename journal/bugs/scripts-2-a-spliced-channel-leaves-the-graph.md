# scripts-2: a spliced channel leaves the graph

Found by the model that replayed the old scripts, in [routing-9's scene](scripts.md#the-race-in-routing-9s-scene-scripts-2).

**Cause.** The graph looks each new channel up once more. It dropped one at once if that found it spent, though the spend could be a splice in a block that it had yet to read.

**Fix.** A channel that has just come from the network gets the tip's height for its spend, and so the usual 72 blocks. One from the cache file still goes at once, since it may have closed long ago.

**Test.** `TestAChannelThatIsSpentJustAfterItWasVerifiedHasTheUsualGrace`.

**Cost.** A channel that closes in that second is routed through for as long as any other that closes.
