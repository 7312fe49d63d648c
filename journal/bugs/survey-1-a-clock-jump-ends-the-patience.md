# survey-1: a jump of the clock ends an overridden group's wait for the others

**Found** in the simulator (`--corner trampoline --seed 180`) by the model that read the changed tests.

**How it showed.** The clock jumped 35 s just after an override. The group logged that the others were silent, and told the operator to start them, on empty disks if need be. They had had 0.2 s to answer.
It also stopped waiting for the groups that cannot have its slots. Nothing was lost.

**Cause.** The survey measured its 10 s of patience as a difference of two clock readings.

**Fix.** It adds up the gaps between its questions, and counts at most 1 s for each. A starved machine thus waits longer. `TestAJumpOfTheClockDoesNotEndASurveysPatience` fails without that.
