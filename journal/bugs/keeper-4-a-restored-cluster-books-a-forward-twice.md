# keeper-4: a restored cluster booked a forward twice

**Found by** the model that fixed keeper-2, in that tester's restore at 5,004 channels. Every forward was collected, but the export was off for good by three of them. A second run was off by two. No money was lost.

**Cause.** The backup had the forward finished on the payee's shard, with its preimage still in the mail. The payer's shard repeated its unanswered forwards as soon as it started, and the repeat crossed that letter.
The payee's shard no longer knew the forward, doubted it, and booked it again on the payee's receipt.

**Fix.** Each shard answers the news of an override, behind its earlier letters. The overridden shard repeats its forwards to that shard only then. It needs format 8, and costs one letter for each pair of shards.

**Wrong guesses.** A backup at every turn of one forward showed nothing, since the test's mail takes no time. Nor did a payer that had been silent for 5 s, because the second copy of the preimage then answers the repeat.

**Test.** `TestARestoredHubBooksOnceAForwardWhosePreimageWasBetweenItsShards`.
