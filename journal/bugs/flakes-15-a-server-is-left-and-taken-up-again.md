# flakes-15: a node changes back to a sound server, and does not poll it

**Found by** CI, in `TestAFailureFromBeforeAServerReturnedDoesNotLeaveIt`. Sixteen copies of that test then failed 13 times in 7 s.

**Cause.** An inspection asked for a poll only if the active server differed from the one at its start. Meanwhile the node could change to a stalled server, poll it, and change back. It then kept the stalled tip until its next regular poll.

**Fix.** The inspection compares terms, of which each change begins a new one. The unchanged scene then passed 2,120 times in a row. **Cost.** None.
