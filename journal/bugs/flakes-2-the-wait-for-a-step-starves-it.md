# flakes-2: the lab's wait for a step starves the step, and runs through a blackout

**Found by** the project's own run under the race detector, at a load of 200 on 32 cores.

**How it showed.** `TestHostsPlayOneWorkloadAndItsFaults` broke off: "too few members took the step input_sig within 20s".

**Reproduced** in 4 of 4 runs, four at once on two cores under the race detector. It passed on 4 cores and on 32, so no recent commit had broken it.

**First cause.** While a fault waited for its step, the lab asked every member's process for its count every 2 ms. A run with six such processes and a wait of 20 s used 68 s of processor time under the race detector.

**Fix.** A process answers only when its count has risen. The same run uses 39 s. `TestStepsAreCountedOnlyWhenThereIsNews` shows the wait. No limit, timing or workload changed.

**Wrong guesses.** That this was all: two runs at once on two cores of a busy host still failed. And that the bump before the first candidate stalled the settlement: the logs show one round with slow steps.

**Second cause.** A settlement that has not reached the step by 8 s meets the workload's own blackout. The 20 s go on running while the lab keeps the hub off and its door shut, which took 8 to 12 s in those failures.
Not counting that time was [refused](../test-changes.md) as looser.

**Third cause,** found by a second model. The tests starved each other. Under the race detector a small run's hub uses 0.7 of a core, and its profile shows no waste: the detector is about half of it.
On two cores two tests ran at once, and the lab pinned both hubs to the same core. `TestNewUsersArePaidAndDoctoredOnesAreNot` then missed its bump in 3 of 3 runs.

**Fix** (`takeTurn` in `bench_test.go`). Under the race detector, no more runs go at once than a hub is given cores: 1 of 2, and 12 of 32. No limit, timing, workload or seed changed.

**Shown by** 3 of 3 runs on two cores under the race detector, on a host with a load of over 70. One was of the whole package, and took 9 minutes where it had taken 8. Two were of four tests, beside two of the failing runs.

## Given up

A run that other programs leave too little processor still misses its times. Its processes and their timeouts go by the real clock, so only a longer limit would excuse that. No test shows it, since it would have to assert a speed.

## Later

In a race run beside eight other jobs, at a load of about 300 on 32 cores, `TestHostsPlayOneWorkloadAndItsFaults` missed its step again.
Both network cases of `TestASlowMachineSaysSoAndGivesUpItsLeads` failed in that run too. A machine is slow only against the others, and probably every round trip was long; that is not proved.
The same code passed three times at a load of 180. Neither test was changed.
