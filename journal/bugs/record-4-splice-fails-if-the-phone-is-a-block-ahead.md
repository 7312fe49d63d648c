# record-4: a newcomer's splice fails for good if the phone reads a block first

**Found by** the model that checked the record, in a run with no fault.

**Cause.** Every `tx_abort` but two was final, also one that the peer gave for its own passing state.

**Fix.** A refused proposal waits and is made again: after 1, 2 and 4 s, and then once a block, for 144 blocks. It is final only for the peer's settings or a rate that cannot relay.

An abort while the transaction is built stays final, unless its reason begins with "waiting", or is that the peer has cancelled its own part. The simulator's new rule (`checkFailure`) found that one. I first turned that round too, and five tests showed why not: it is about the transaction, and would only come again.

**Test.** `TestAProposalThatIsRefusedForNowIsMadeAgain`. **Cost.** A peer that always refuses costs a brief pause in each of 144 blocks, unless the request is cancelled.
