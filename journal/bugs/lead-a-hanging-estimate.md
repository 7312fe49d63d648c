# lead: a server that hangs on its fee estimate alone holds up every block

**Found** by reading, as a tester's lead.

**How it showed.** Behind a proxy that held that one call, a node read one block each time that the call was given up, 30 s apart.

**Cause.** The estimate was asked for in line with the poll.

**Fix** (`askEstimate` in `chain/fees.go`). It has a goroutine of its own. A poll waits 4 s for a new request, and after that the estimate counts as [missing](field-5-no-fee-estimate.md).

**Test.** `TestAServerThatHangsOnlyOnItsEstimateHoldsUpNothing`, which fails without it.

**Cost.** On such a server, one poll in 30 s is 4 s late.
