# brink-5: the lab understated the time to converge

**Found by** the model that tested the hub at its limits, as a lead.

**How it showed.** It printed 3 s for a freeze after which another machine's peers were out for 47 s.

**Cause.** It took each channel's first moment in order after the fault had begun. For one that lost its link a second later, that was the fault's own start.

**Fix.** Every link that a peer loses without leaving has to converge too. It counts toward a fault if it was lost in that fault's aftermath, and otherwise from its own end. The windows that excuse payments are no longer for it.

**Tests.** `TestConvergenceCountsTheLinksThatAnotherMachineLost` and `TestALinkThatIsLostWithNoFaultHasItsOwnClock`.

**Cost.** Times to converge cannot be compared with earlier ones. They can only have grown.
