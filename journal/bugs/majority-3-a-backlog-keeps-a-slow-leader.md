# majority-3: a backlog keeps a slow leader in its place

**Found by** the model that tested this release's fixes to clusters. Its first two finds are told under [backups-5](backups-5-a-move-to-a-used-host.md). This one came with the fix of [flakes-4](flakes-4-an-election-discards-a-long-record.md), and no release has it.

**How it showed.** While 200 clients made invoices, the leader's outgoing links dropped to between 110 and 200 kB a second. For 50 s no call was answered within 2 s, and the slow machine still led. Under 0.4.0 another machine served after 4 to 14 s.

**Cause.** Every slow message of over 32 KiB earned keepalives. A backlog is an endless run of those, so the followers never began the election that used to free the shard.
A handover could not take its place, since its invitation waits behind the same backlog.

**Fix** (`mesh/frame.go`). Only a message of over 1 MiB earns keepalives. An append of several records has about 256 KiB at most.

**Test.** `TestOnASlowLinkABacklogIsReportedOnlyForItsFirstMessage` has replaced the one that failed before. It covers the reader, and not the whole scene.
On the real programs the scene failed again without the fix. With it, another machine served after 19, 4 and 2 s at 110, 150 and 200 kB a second, in one run each on a busy host.

**Cost.** flakes-4 was open again for a record of up to 1 MiB, until the first slow message of a run was let through.

**What was rejected.** Giving no keepalives to a machine that calls itself slow, since that word waits behind the backlog too.

A backlog of records of over 1 MiB was [mended later](flakes-4-an-election-discards-a-long-record.md#a-backlog-of-long-records).
