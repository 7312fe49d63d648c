# roll-14: a young front that was down at a promotion hid a loss

**Found by** the model that read the journal and the manual. [The design](../vault-service.md#noticing-a-restore-of-the-store) had it as a limit.

**How it showed.** A front started, acknowledged a write, and went down with the primary. A standby that lacked both was promoted, and the other front vouched for it.

**Cause.** The others wait only for the fronts whose rows the new primary has. Their own counters show a lag only from their last verdict on, which may be before the young front's start.

**Fix** (`postgres/rollback.go`). A front serves nothing until each listed front has given a verdict that is later than its row. A standby that lacks the row then lacks that verdict too.

The lead was to wait until the row is on the synchronous standby. Every write already does, and the standby that is promoted here is another.

**Test.** `TestAYoungFrontThatIsDownAtAPromotionHidesNoLoss`.

**Cost.** A front starts about 3 s later if another is running, and 5 s later if another has died in the last minute.

**What is left.** The wait ends after 5 s, so the loss is still hidden if the older front is cut off together with that standby (`TestOpenBugAFrontThatIsCutOffWithAStandbyVouchesForIt`). It then sees the same bytes as in a slow failover that loses nothing.
The only cure is a lease: a new front waits for as long as the lease, and a front whose lease has run out declares a rollback at any promotion. With a short lease every ordinary failover declares one, and with a long one the vault is down for that long whenever its only front is replaced.
The manual has the operator declare it in that case.
