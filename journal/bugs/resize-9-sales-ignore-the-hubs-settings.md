# resize-9 and suspects-25: sales ignored the largest channel and a channel's own fee

**Found by** the models that tested resizing and followed up its leads. Payments that were spliced in grew a channel to four times `accept.max_channel_sat`, and an order's payment over an existing channel paid the default fee.

**Cause.** The seller read neither setting.

**Fix.** A payment that would grow a channel past the limit gets a second channel, the spare room is cut to fit, and a payment that no allowed channel could carry is refused with a `shortfall`. The forwarding fee is the channel's, up to the opening fee that the invoice allows.

**Test.** `TestPaymentsGrowNoChannelPastTheHubsLargest` and `TestAnOrderThatNeedsNoChannelPaysItsChannelsOwnFee`.
