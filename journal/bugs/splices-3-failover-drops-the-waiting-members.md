# splices-3: a failover while one sleeper is awaited drops every member that is awake

**Found by** the model that tested splices.

**How it showed.** The control group's leader was stopped 12 s into the commit step's wait of 22 s. The other members then all left: "the hub did not ask for signatures".

**Cause.** The new leader began the wait afresh, members drop an unasked candidate after 30 s, and the hub took that abort for a refusal.

**Fix.** The hub's channel notes it (`draftLapsed`), and with the coordinator's next order sends the draft again and repeats the attempt, as for a member that slept.
It waits for that order so that a control group that is down costs no pauses.

Storing the time used was the other lead. It needs two machines' clocks to agree, and mends only this one way of being slow.

**Test.** `TestAFailoverInAWaitCostsOnlyTheSleeper`. **Cost.** One more pause for those members.

**Left.** Three failovers within one step's wait outlast the 60 s for which a member keeps its part. It then waits for the next settlement.
