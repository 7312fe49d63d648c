# leads-stay-uneven: the adviser can leave one machine with two leads and another with none

**Found by** the model that looked for the causes of [known-26](known-26-tests-of-replication-fail-on-a-busy-host.md).

**How it showed.** `TestAMachineThatStaysAwayIsReplaced` failed in about one run of ten under the race detector on a busy host, also on 5e3de31.

**Cause.** It depends on who wins an election. A machine led the control group, which is never moved, and one group that the idle machine did not hold. No single handover made the counts more even.

**Fix** (`makeRoom` in `replica/balance/leads.go`). When nothing else is to do, a machine in between hands one of its leads to the idle one, and takes the surplus in the next round.

**Test.** `TestLeadsEvenOutThroughAThirdMachine`.

**Cost.** Two handovers where there were none, among machines that have little load.
