# weaver-4: a splice-in is accepted on a channel that was never paid for

**Found by** the model that audited a record of clients' requests, and shown by another. The splice cost 1,194 sat, the channel carried nothing, and the hub closed it within 160 blocks.

**Cause.** Only a swap-in avoided such a channel.

**Fix** (`splicing/quote.go`). A member with no balance refuses to quote or admit it, as `conflict`. **Test.** `TestNoSpliceInIsAdmittedToAChannelThatWasNeverPaidFor`.

**Cost.** A wallet can no longer splice in first and pay for the channel afterwards.
