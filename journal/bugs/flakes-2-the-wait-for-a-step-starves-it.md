# flakes-2: the lab's wait for a step starves the step, and runs through a blackout

**Found by** the project's own run under the race detector, at a load of 200 on 32 cores.

**How it showed.** `TestHostsPlayOneWorkloadAndItsFaults` broke off: "too few members took the step input_sig within 20s".

**Reproduced** in 4 of 4 runs, four at once on two cores under the race detector. It passed on 4 cores and on 32, so no recent commit had broken it.

**First cause.** While a fault waited for its step, the lab asked every member's process for its count every 2 ms. A run with six such processes and a wait of 20 s used 68 s of processor time under the race detector.

**Fix.** A process answers only when its count has risen. The same run uses 39 s. `TestStepsAreCountedOnlyWhenThereIsNews` shows the wait. No limit, timing or workload changed.

**Wrong guesses.** That this was all: two runs at once on two cores of a busy host still failed. And that the bump before the first candidate stalled the settlement: the logs show one round with slow steps.

**Second cause.** A settlement that has not reached the step by 8 s meets the workload's own blackout. The 20 s go on running while the lab keeps the hub off and its door shut, which took 8 to 12 s in those failures.
This is not mended.
