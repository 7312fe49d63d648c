# sieve-4: pulses-3 remains for stalls of 1.1 s

**Found** by the model that tested the fix of pulses-3. Rank 4. A machine's groups changed leader 58 times in 40 s.

**Cause.** That fix looked at a machine's silence twice a second, and so missed a stall that was only just long enough.

**Fix** (`Mesh.Stalled`). A link notes each gap of 0.9 s as it ends.

**Tests.** `TestAStallIsReportedAfterItHasEnded`, and `TestAMachineThatKeepsStallingGetsNoLeadBack` for the adviser's own stall. **Cost.** None beyond that of pulses-3.
