# miller-6: a second restore booked a sweep as a deposit

**Found by** the model that tested settlements, from another's lead. 0.4.0 has it too.

**How it showed.** A hub opened a channel after its backup, was restored, swept that channel, and was restored from the same backup again. Its export had a `deposit` that nobody had made.

**Cause.** A channel that the disk lacks gets a stand-in only while its close owes us something. So no channel accounted for the old sweep.

**Fix.** The wallet notes a transaction that takes a script's output to one of its change addresses, which no payer is given. If no channel accounts for it, the export enters a `close` and a `sweep` with no channel.
That also mends every finished close after a restore from the seed.

**Not taken.** A stand-in for each swept close. A hub that is restored from its seed would make one for every channel that it has ever had.

**Test.** `TestASweepOfAnEarlierRestoreIsNoDeposit`. **Cost.** One flag in such a row, from format 8 on. A stranger who pays a change address from a script gets the same two rows.
