# flakes-9: without the race detector, CI ran the real-clock tests beside the simulations

**Found by** the model that made the tests dependable. `TestNewUsersArePaidAndDoctoredOnesAreNot` missed its bump in a run without the race detector, at a load of 225 on 32 cores.

**Cause.** Probably starvation, as in [flakes-2](flakes-2-the-wait-for-a-step-starves-it.md): every step of that run was late, and it took 34 s where others take 18. Its logs were not kept.
CI can make such a load itself, since it began six packages that each take every core together with those on the real clock.

**Fix.** `.ci/run` runs the two kinds apart, as it already did under the race detector. Every package still runs, and no test changed.

**Cost.** About two minutes of CI.

**Not mended.** A host that other programs starve still fails the lab's tests, and under the race detector `TestTwentyFourMachines`, which failed twice at a load of over 500.

`TestASlowMachineSaysSoAndGivesUpItsLeads` also failed once under the race detector, at a load over 200: the slow machine had no lead left to hand over. Its groups were in terms up to 5, so elections probably took them. It passed 5 runs on the idle host, and was not changed.

The bump was missed once more, under the race detector at a load of about 200. We raised the workload's `mine_s` from 6 to 30, and undid that: the settlement was then mined after the traffic had ended, so the test was less strict.
