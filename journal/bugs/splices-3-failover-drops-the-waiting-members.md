# splices-3: a failover while one sleeper is awaited drops every member that is awake

**Found by** the model that tested splices.

**How it showed.** The control group's leader was stopped 12 s into the commit step's wait of 22 s. The other members then all left: "the hub did not ask for signatures".

**Cause.** The new leader began the wait afresh, members drop an unasked candidate after 30 s, and the hub took that abort for a refusal.

**Fix.** The hub's channel notes it (`draftLapsed`), and with the coordinator's next order sends the draft again and repeats the attempt, as for a member that slept.
It waits for that order so that a control group that is down costs no pauses.

**Test.** `TestAFailoverInAWaitCostsOnlyTheSleeper`. **Cost.** One more pause for those members.

**Many failovers.** Each began the wait afresh, so three in one step outlasted the 60 s for which a member keeps its part. The step now stores how long it has waited, every 3 s. That is a length of time, so no
clocks need agree, as I had first thought. `TestManyFailoversInAWaitCostOnlyTheSleeper`.
