# grit-2: a flipped bit made the tower forget, in silence

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** With one bit changed in its log or manifest, or with its log gone, the tower started with no warning, and let a cheat go.

**Cause.** It opened pebble directly, which takes such damage for a torn write.

**Fix.** It opens a `store.Standalone`, which [checks the store against its receipts](../guarding-the-keepers-stores.md) before it changes anything. `splicekeeper tower accept-loss` lets it go on. The first start after 0.6.0 has no receipts, and misses a flipped bit near the end of the log.

**Test.** `TestAStandaloneThatLacksAnyWriteIsRefused` removes each file, and flips bits throughout the log and the manifest. See also `TestATowerThatHasLostItsLogStartsOnlyOnceThatIsAccepted`.

**Cost.** One more flush before each answer.
