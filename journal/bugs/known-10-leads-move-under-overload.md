# known-10: twenty minutes of overload moved leads 65 times for slowness

**Found by** the model that ran [faults at full size](../faults-at-full-size.md). The model that tested the hub under stress did not repeat it in eight minutes.

**How it showed.** Four machines of two cores, above the load that they could pass. There was no election, and nothing was lost.

**Cause.** Not known. By reading: each of four machines leads about 12 groups, so 65 moves may be only five verdicts, or about one for each machine. A machine's own relapses are already bounded, since its
probation doubles each time. Nothing stops the machines from being judged slow in turn, each once it has inherited the last one's leads.

**Not fixed, and not reproduced.** The run needs twenty minutes of a host that does nothing else, and the verdicts rest on timings that a shared host spoils. The run's figures were not kept, so
it is not known which part was judged slow, nor whether the moves hurt. A change to the judge without that would be a guess.

**To go on.** Repeat the run with `log_level = "debug"`, which logs each round's vitals, and replay those through `balance.Judge`.
