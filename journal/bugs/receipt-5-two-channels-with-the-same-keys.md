# receipt-5: two younger channels of one peer got the same identity

**Found by** the model that tested the fixes of keeper-1, keeper-3 and restore-7.

**How it showed.** A hub of 16 shards opened 280 channels to one payer after its backup, and paid out a forward from each while the payer was away. Once restored, it left 6 of them uncollected. It listed three channel ids twice and three not at all.

**Cause.** Each end draws a channel's payment key at random from a pool. Two channels of one peer have the same pair with a chance of shards / 262,144. They then obscure their commitment numbers alike, and both stand-ins took the first backup.

**Fix.** A backup that has such a twin fits a commitment only if the funding is its own (`lostChannel.fits`). The channel's id shows that if it was never spliced. Otherwise our key in the funding's witness does, which the index of stray commitments now keeps.

**Not taken.** Drawing no pair twice would not help the channels that exist. It would also miss twins that have closed, whose backups the peer still holds.

**Test.** `TestARestoredHubTellsApartYoungerChannelsWithTheSamePaymentKeys` has about 12 pairs, and splices four of them.

**Cost.** 72 bytes for each stray commitment. A twin that has had over some 340 splices is not identified, so only its balance is recovered.
