# usher-1, usher-2, usher-3: payments after a restore from the seed, and one more rehearsal

**Found by** the model that tested the fixes of seed-retry-1 and backups-5.

**usher-2 is fixed.** For half an hour after a restore from the seed, a payment that failed for want of money read `unknown`. Such a phone has no channel, so that was its usual first payment.
The fix of seed-retry-1 had brought in the half hour that dates-1 allows for a payee's clock. `mayPredate` now leaves out a node from its seed.
`TestANewInvoiceFailsPlainlyJustAfterARestoreFromTheSeed` shows it. The cost is that dates-1 stays whole for such a node.

**usher-1 is fixed.** A phone's clock was 5 hours fast at its restore, and was then put right. For those hours it refused every invoice as `outcome_unknown`, since `NoteTip` corrected a restore's date only if that was over 6 hours ahead.
It needed that margin because it went by the newest block, which may be older than the restore. A block that is found after the restore needs none. The node now stores the date of the first such block,
and the first reading of its clock that is behind the restore. It takes [the later of the two](mason-1-a-restore-is-dated-too-early.md). A slow clock alone changes nothing, and nor does a backdated block. This replaces the rule of roots-2.
The first version passed its test and failed the tester's script, whose quick blocks were dated a few seconds ahead. So the clock's own reading counts if the block agrees with it.
`TestAFastClockAtARestoreFromTheSeedRefusesNoNewInvoice` fails without the fix, and `TestASlowClockDoesNotRedateARestore` guards the other side. It costs a few small records for each shard after a restore, and needs format 8.

**usher-3 is fixed.** Exact copies of a stopped cluster were started with `--declare-stale` on its own hosts, and the real directories were then taken for stale. See [backups-5](backups-5-a-move-to-a-used-host.md#the-end-the-operator-decides-what-no-rule-can).
