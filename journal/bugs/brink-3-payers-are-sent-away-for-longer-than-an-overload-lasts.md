# brink-3: payers are sent away for longer than an overload lasts

**Narrowed. Its script holds on a quiet host, and fails narrowly on one that withholds its cores.** Found in 0.6.0 by the model that tested the hub at its limits, on the real programs.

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

## What was left

A record of every attempt, and counts at the door, showed that the advice was no longer the main cause.

- **The door ran at its least pace,** 400 handshakes a second for each core, as soon as payments made the shards slow. So the last peers came in 20 to 30 s after the hub was back. They had the oldest payments, and others were waiting to pay them.
- **One late answer sent a payment away for as long as the overload had lasted,** which was often past its deadline.
- **Old and new payments got the same advice,** and a machine that set its limit a few seconds late took the backlog for a flood.
- **The limit began at 16, and the requests alone kept it there.** A [bucket that had filled unseen](limits-3-a-new-limit-admits-nobody.md) could keep it at nothing.

For 30 s after its first takeover a machine now lets a long line in unpaced, unless its network is full. Payers ask meanwhile, and so ping less. For 30 s more, each is told to come back when its turn is due,
and the limit is at least the requests of 80 ms.

For a while a payer also backed off only by how long the hub had been silent. That is undone, since [a power cut on a full network](brink-1-redials-keep-a-hub-down.md#the-power-cut-at-65) took longer to clear.
So one late answer still sends a payment away for long. The table below was measured before that was undone.

These are the script's failed payments, of about 190,000. It allows a thousandth. The host had no IFMA, and played it twice at once, on twelve cores each. The changes were not measured one by one at this size.

| Code | Six runs | Held |
| --- | --- | --- |
| eb38bdd9 | 12, 20, 318, 539, 875, 2,194 | 2 of 6 |
| With [callers that keep their place](../keeping-a-place.patch), alternating with that | 0, 0, 0, 0, 1, 49 | 6 of 6 |
| The same, in a second series | 1, 3, 5, 19, and 13,650 and 26,459 while the cores waited 58 s for their host | 4 of 6 |
| Without that patch, alternating with that | 0, 0, 12, 17, and 185 and 369 while the cores waited 42 s | 4 of 6 |

A caller gives up after 10 s in line, and then waits in the other machines' lines only to be sent back. That patch has it keep its place for 30 s, and the backlog cleared about 5 s sooner with it.
But on a full network many connections are only half open. With it, brink-1's power cut failed in 3 runs of 3, so it is not in the product. It needs to know whether its first act was acknowledged.
The rows with the patch also began the unpaced door at once, where it now waits 2 s for the network to show that it is full.

**Tests.** `TestTheCrowdAfterARestartIsNotPaced` and `TestAfterARestartPaymentsAreAdmittedAmidRequestsAndTheOldestComeBackFirst`.

**Cost.** In the 30 s after a start, strangers' handshakes can take the whole processor too. A lone hub is as before.
