# usher-1, usher-2, usher-3: payments after a restore from the seed, and one more rehearsal

**Found by** the model that tested the fixes of seed-retry-1 and backups-5.

**usher-2 is fixed.** For half an hour after a restore from the seed, a payment that failed for want of money read `unknown`. Such a phone has no channel, so that was its usual first payment.
The fix of seed-retry-1 had brought in the half hour that dates-1 allows for a payee's clock. `mayPredate` now leaves out a node from its seed.
`TestANewInvoiceFailsPlainlyJustAfterARestoreFromTheSeed` shows it. The cost is that dates-1 stays whole for such a node.

**usher-1 is open.** A phone's clock is 5 hours fast at its restore, and is then put right. For those hours it refuses every invoice as `outcome_unknown`, since `NoteTip` corrects a restore's date only if that is over 6 hours ahead.
A restore from a backup has long done so, and seed-retry-1 extends it to the seed. We kept that fix, because a paid invoice that reads `failed` can be paid twice.
`TestOpenBugAFastClockAtARestoreFromTheSeedRefusesNewInvoices` shows it. The invoice is tried if the clock was right, or 7 hours fast.

**usher-3 is fixed.** Exact copies of a stopped cluster were started with `--declare-stale` on its own hosts, and the real directories were then taken for stale. See [backups-5](backups-5-a-move-to-a-used-host.md#the-end-the-operator-decides-what-no-rule-can).
