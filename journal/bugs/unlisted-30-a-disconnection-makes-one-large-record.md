# unlisted-30: a disconnection rewrites all its channels' HTLCs in one record

**Found by** the model that listed the journal's open remarks. With 14 full channels, one record had thousands of rows. A record that is large enough stalls its group.

**Cause.** A disconnection or a restart takes back each unsigned removal, and stored that.

**Fix, in part.** It need not be stored, since a restart takes the old row back in the same way. The row now stays until it changes for another reason, or a signature would cover its old place in the log.
We had thought that this needed a channel that is half disconnected.

**Test.** `TestADisconnectionRewritesNoUnsignedRemoval`. The comparison of a state with its store now takes unsigned removals back on both sides.

**Still open.** Our own unsigned offers are deleted and answered in one record (`TestOpenBugADisconnectionTakesBackAllUnsignedOffersInOneRecord`), and a block closes all its channels in one.
An offer's id is used again after the reconnection, so its row cannot wait in the same way.
