# faults-3: after a plain restart, a doubted forward holds the payer's money and wakes nobody

**Found** by the model that tried to break the fixes of restores and faults. A lone hub was down for over a minute past a hold's end, and the payee slept. The payment stayed `pending` through 100 blocks, with no wake and no alarm.

**Cause.** The fix of [leads-7](leads-7-restored-hub-refunds-a-held-forward.md) brought it in: it keeps such a forward, and `shard/vigil.go` watches only a channel's HTLCs. 5e3de31 refunds it, at the risk of paying it alone.

**Open.** It was found too late for a fix, and none was tried. The tester's lead: count a doubted offer as an unfinished HTLC.

**Test.** `TestOpenBugADoubtedForwardWakesNobody` is expected to fail. It passes if the hub is down for a second.
