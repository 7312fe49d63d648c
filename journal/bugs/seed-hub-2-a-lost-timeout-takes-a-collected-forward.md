# seed-hub-2: a lost state's timeout takes back a forward that the restored hub has collected

**Found by** the simulator: `splicelab sim --corner seed-hub --seed 3` at 5ad57621. The other 149 of the first 150 seeds pass. So do all 150 with the backfill of penalty history switched off, which gives each seed that wipes a disk another course.
The one backfill of seed 3 ends 100 s before the restore.

**How it shows.** The payee force-closes in a fee spike, and its HTLC of 1,129 sat is not worth a claim. The hub broadcasts its timeout, which waits in the mempool, and then loses all its disks.
From its seed it hears the preimage from the payee, and claims the payer's HTLC. When fees fall, both transactions are mined. The payer has `succeeded`, the payee `reversed`, and the hub keeps the amount.

**Cause,** from the trace. A hub that knows of its own timeout takes no preimage from the payee's word (`takingBack`). The restored hub does not know of it, and nothing repays the payee once that timeout is mined.

**The kind is wider.** Scripted tests showed it after any restore, whether the backup has the HTLC or not, whether the timeout is mined before or after the restore, and whether the payer pays on chain or off it.

| Option | |
| --- | --- |
| Take no word for an expired HTLC | A payee that then claims on chain may come after the payer's refund, at the hub's cost |
| Look in the mempool for the timeout | A miner may have it alone, and it may be mined already |
| Owe whatever a timeout takes back after the payee's word, as a sound hub does | The lost state may have refunded the payer, so a word would draw money from the hub |
| **Owe it once the payer has paid for good** | Chosen |

**The fix** is in `onchain/kept.go` and `losthtlcs/collections.go`. A stale close tells every shard of each received HTLC that it has claimed for good. An open channel does so for an HTLC that a stale close awaits.
The payee's close then enters a debt for each output that our timeout took, if the payer's HTLC is among those. The wallet withholds it, with an error in the log, if a funding since the timeout may have repaid it.
So every repayment has a collection of its own behind it, and a lying payee can cost the hub no more than by keeping silent.

The first version passed the scripted tests and still failed seed 3. The stand-in for the payee's channel had been forgotten 100 blocks after the last spend, and the timeout was mined 86 blocks after that.
Such a close now stays on record for 2,016 blocks, like others that await a word. The simulator waits for the repayment, and fails one that exceeds what the hub kept.

**What is left.** The hub repays only if every payout of the hash has a collected payer of its own, and the payee has named the HTLC's amount. One part of a relay may have been replaced by the lost state, and nothing shows whether it was.
A cluster repays nothing of this kind before format 9, nor for a timeout that is mined over 2,016 blocks after the close.
`TestOpenBugARestoredHubKeepsAForwardThatItsLostTimeoutTakesBackIfThePayeeGivesNoTerms` shows the case of a payee that names no amount. The case of a relay's parts has no test.

**It is now reported.** If a timeout takes back an HTLC that is not repaid, and a payer has been collected for its hash, the channel's alarm names that hash (`onchain/unmatched.go`). The same test requires the alarm exactly where nothing is repaid. It needs format 10, and lasts until the channel is archived.
