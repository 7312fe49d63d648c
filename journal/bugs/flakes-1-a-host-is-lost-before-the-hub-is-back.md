# flakes-1: a test takes a host away before the hub is back from a blackout

**Found by** the project's own run under the race detector, at a load of 200 on 32 cores.

**How it showed.** `TestHubHostsFailedFromOutsideAreRecordedAndAudited` broke off. Machine 0 could not tell whether its disk was current until machine 1 answered.

**Reproduced** in 4 of 4 runs, four at once on two cores under the race detector. It passed on 4 cores and on 32, so no recent commit had broken it.

**Cause.** The test was wrong. It cuts the power of all three hosts when the first candidate is out, starts them again, and takes host 1 for good at 10 s by the clock. On a slow host the machines have not heard each other by then.
That is a power cut of all three after which one stays dead, where the hub [waits for its operator](known-21-one-down-and-a-restart.md#given-up).

**Fix.** A hub host that returns has the lead say when its machine has caught up. The test takes host 1 at 10 s, or once all three have caught up if that is later. Its workload, seed, limits and assertions are the same.
It also no longer hangs if the run ends without a line that it waits for.

**Shown by** two runs at once on two cores, in which the power was cut at 24 s. The hub came back, went on without host 1 and locked every splice.

**Not mended.** Those two runs still failed, on another check. With no candidate before `mine_s`, no fault falls in that time, and the audit holds the bump to it. The logs show one round whose steps took up to 10 s each, with nobody left out.
That limit stays, so the test fails on a host that cannot release a candidate in 9 s. The tests [no longer starve each other](flakes-2-the-wait-for-a-step-starves-it.md).
