# strain-7: a hub cut off a merchant with hundreds of channels in settlements

**Found by** the model that tested strain. The link closed with "the peer does not read what we send".

**Cause.** Each channel was sent its own copy of the draft at once, which was more than the 16 MiB that a link holds.

**Fix.** A connection has at most 128 unanswered drafts (`base.DraftWindow`). Sending each draft once would need a new peer feature, and would not help the phones that exist.

**Cost.** Such a peer needs a round trip for each 128 channels.

**Test.** `TestAPeerWithAHundredChannelsAndMoreGetsItsDraftsAsItAnswers`.
