# glazier-6: a hub splices into a channel that it is going to close as never paid for

**Found by** the model that attacked this release's last fixes. The operator's splice cost 1,194 sat, and the hub closed the channel within 160 blocks.

**Cause.** The fix of [weaver-4](weaver-4-a-splice-in-to-an-unpaid-channel.md) checked only the buyer's side.

**Fix** (`splicing/quote.go`). The seller refuses it too, as `conflict`. **Test.** `TestAHubSplicesNothingIntoAChannelThatWasNeverPaidFor`.

**Cost.** An operator cannot enlarge such a channel before it is paid for.
