# receipt-5: two younger channels of one peer get the same identity

**Open.** No fix was tried, for lack of time.

**Found by** the model that tested the fixes of keeper-1, keeper-3 and restore-7.

**How it showed.** A hub of 16 shards opened 280 channels to one payer after its backup, and paid out a forward from each while the payer was away. Once restored, it left 6 of them uncollected, in both runs. It listed three channel ids twice and three not at all, and those were the six. 0.4.0 seems to have it too: one run left 4 uncollected, but its ids were not checked.

**Cause.** Each end draws a channel's payment key at random from a pool, which has 4,096 keys divided among a hub's shards, and 64 on a phone. Two channels of one peer thus have the same pair of keys with a chance of shards / 262,144. They then obscure their commitment numbers alike, so `Channel.MayBe` cannot tell them apart, and `lostChannels.identify` gives both stand-ins the first backup.

**A lead for the fix.** Draw no pair of keys that another channel of the peer has. With a throwaway change that dealt the keys out in turn, the test's hub collected everything. That would not help channels that already exist.

**Test.** `TestOpenBugARestoredHubConfusesSomeOfOverAHundredYoungerChannels` is expected to fail. It has 256 shards and 160 channels, so about 12 pairs collide and it needs no lucky seed. It also requires that every channel which is listed once is collected. Its control is `TestARestoredHubCollectsOnOverAHundredChannelsThatItsBackupHas`.
