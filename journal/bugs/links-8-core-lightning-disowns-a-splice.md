# links-8: a splice that Core Lightning disowns stops or closes the channel

**Found by** the model that tested the connectors, whose script was lost. The one that tested the edges found that a round trip of 240 to 290 ms is enough, as edges-4.

**Cause.** If a connection ends before it has signed the coins of its splice-in or bump, Core Lightning keeps the splice and answers our `next_funding` with `tx_abort`. We end a connection ourselves when a pause runs out after our signature.

| How it showed | Fix | Test |
| --- | --- | --- |
| We had signed the inputs, and named the splice on every connection. Each abort cut its `channel_reestablish` short, so a payment that was under way never ended | An aborted candidate is stored as that. It is still signed for, but not named or waited for, and can be replaced | `TestASpliceThatCoreLightningDisownsIsNotNamedAgain`, `TestCLNDisownsItsBump` |
| The same, in a channel that an earlier release has left so | We hang up once after that abort | `TestAnAbortThatMayHaveSwallowedAnUpdateEndsTheConnection` |
| We had not, and dropped it. The peer failed the channel at the next commitment | After its words for this, we keep the candidate until its own commitment leaves it out. It ignores a signature too many | `TestCommitmentsIncludeASpliceThatCoreLightningDisownsAndKeeps`, `TestCLNTheirSpliceIsCut` |
| A slow link led to either with no fault | With its coins in the splice, we abort unless the pause has two more turns left | `TestNothingIsSignedForCoreLightningsCoinsLateInAPause`, `TestCLNBumpOutlastsItsPause` |

**Wrong guess.** It restarts its channel process after every `tx_abort`, and I took what we send just then to be lost. It is kept for the new process: 28 scenes of our own aborts all passed.

**Cost.** Its splice-in is refused from a somewhat faster link than before.

## Given up

A cut that loses its last `tx_complete` still closes the channel. It has stored the splice by then, and we have no candidate to sign for: a construction that has not ended may still change. The hub recovers its balance on chain,
which `TestCLNTheirSpliceIsCut` shows. The fault is in the manual's list for Core Lightning, and has `TestOpenBugCLNFailsTheChannelAfterACutAtItsLastTxComplete`.
