# pulses-3: a machine that keeps stalling gets its leads back each time

**Found** by the model that tested the replicated core. Rank 4.

**How it showed.** One machine was frozen for 1.5 s in every 5. Its 8 groups changed leader 134 times in 40 s, and each change cut a shard's peers.

**Cause.** A lead is lost after 0.9 s of silence, but the 5 s that a machine must be present before it is given one began again only after 3 s.

**Fix** (`awaitSteadiness` in `replica/attendance.go`). After a silence of 0.9 s a machine gets no lead for 5 s. So it is for the adviser, if its own round comes late. The same scene now has 8 changes.

**Not taken.** Counting it as absent, which would cancel the copies that it is being sent; and the doubling probation of an unfit machine, which would leave a briefly overloaded cluster uneven for minutes.

**Test.** `TestAMachineThatKeepsStallingGetsNoLeadBack`. **Cost.** Leads return 5 s later after a short stall.
