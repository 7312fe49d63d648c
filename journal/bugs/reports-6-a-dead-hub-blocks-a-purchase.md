# reports-6: a channel to a dead hub keeps a wallet from buying one

**Found by** the model that replayed other projects' reports. An invoice with `buy_channel` ordered nothing, because the channel to a hub that was long gone could have received it.

**Cause.** `Node.hints` counted every open channel.

**Fix.** A channel that is offline, and whose peer is neither the named hub nor one that we dial, counts for no purchase and comes last among the hints.

**Test.** `TestAChannelToAForsakenHubComesLastAndCountsForNoPurchase`.
