# unlisted-30: a disconnection rewrites all its channels' HTLCs in one record

**Found by** the model that listed the journal's open remarks. With 14 full channels, one record had thousands of rows. A record that is large enough stalls its group.

**Cause.** A disconnection or a restart takes back each unsigned removal, and stored that.

**Fix, in part.** It need not be stored, since a restart takes the old row back in the same way. The row now stays until it changes for another reason, or a signature would cover its old place in the log.
We had thought that this needed a channel that is half disconnected.

Our own unsigned offers cannot wait in that way, since their ids are used again. So a peer may have only 1,024 of them, on all its channels. The test's record had 26,993 rows without that bound.

**Cost.** A peer with three channels or more is sent about 1,024 payments at most in each round of signatures, and each offer looks at all its channels.

**Test.** `TestADisconnectionRewritesNoUnsignedRemoval`, `TestADisconnectionTakesBackABoundedNumberOfOffers`. The comparison of a state with its store now takes unsigned removals back on both sides.

**Still open.** A block closes all its channels in one record (`TestOpenBugABlockClosesAllItsChannelsInOneRecord`), and a restart fails all peers' unsigned offers in one.
