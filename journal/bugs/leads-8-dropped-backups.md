# leads-8: backups past 256 KiB in a block are dropped, and their sender believes them held

**Found** by the model that tried the leads: a seed restore missed 400,000 sat. The model that tested the operator's tools found the same for a first backup of over 1 KiB, before any channel is funded (ops-7).

**Cause.** Peer storage has no receipt, and both of the keeper's limits dropped the newest blob unsaid.

**Fix** (`shard/resend.go`). The keeper puts that blob by in memory, and stores it at the first block that allows. The sender counts what it sends by the same limits, and repeats a blob that may have been dropped
3 blocks later, once a channel is mined. Each half works alone, so a peer of 5e3de31 is covered in either role.

**Tests.** `TestABlobPastTheQuotaIsStoredAtTheNextBlock`, `TestALargeFirstBackupIsHeldOnceItsChannelsAreFunded`.

**Cost.** At most 4 MiB of memory a shard, and one more write a block for a peer that is past its quota.

**Tried first.** Repeating every blob of over 1 KiB. `TestHazard35WorkDoesNotGrowWithTheChannels` caught the needless write.
