# brink-3: payers are sent away for longer than an overload lasts

**Open. Its four known causes are mended, but its script still fails.** Found in 0.6.0 by the model that tested the hub at its limits, on the real programs.

**How it showed.** After a power cut, refused payers were told to wait up to 20 s by a hub that had room again 4 s later. Up to 16,823 of 189,000 payments failed. Machines also took themselves for full, and moved shards in mid-storm.

**Cause.** There were four.

- The hub spread refused payers over the time that it would need at the capacity that it had measured, in a storm of reconnections.
- Once retries were 4 s old it favoured first attempts, and after an outage every retry is older than that.
- A payer that got no answer in a second waited as long again as its payment was old, the outage included.
- `Sockets()` counted the callers that waited in line.

**Fix.** The hub's advice is at most as long as the backlog has lasted, except in a steep surge. In what looks like a storm it is at most 3 s, and retries keep their order. A payer counts from the time that it heard of the overload.
Only links that a shard has vouched for make a machine full. [The cliff](../the-cliff.md#after-an-outage) has the design.

**Test.** `TestNobodyIsSentAwayForLongInAStormOfReconnections`, `TestAnOldPaymentIsNotSentAwayForLongerThanTheOverloadHasLasted` and `TestCallersWaitInABoundedLineAndNotInTheKernel`.
In the script's workload with 8,500 peers at 890 payments a second, three machines on one core and payers without the change, 1,689 of 53,210 payments failed before, in one run, and 0 and 7 in two runs after.

**The script** then ran twice, on twelve cores of a host that was also running the project's tests. 9,242 payments failed with IFMA, and 37,135 with AVX2. In the first run no lead moved, so that half holds.
All 50,000 peers were linked 7 s after the hub was back, but it paid next to nothing for 5 s more, and three machines refused peers. The script asks for quiet cores, and neither 0.6.0 nor the control was run beside it, so we cannot say whether it is better or worse.

**What it cost.** A refused payer asks about every 3 s in a storm, where it soon asked every 20 s. A payer of 0.6.0 that gets no answer still waits as long as its payment is old, so the slowest in that run took 29.8 s.
