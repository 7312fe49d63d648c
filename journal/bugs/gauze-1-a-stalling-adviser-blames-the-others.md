# gauze-1: while the adviser keeps stalling, no lead moves

**Found** by the model that tested the fix of sieve-4, which caused it. Rank 3. It was in no release.

**How it showed.** Machine 0 stalled for 1.1 s in every 4. A slow machine 2 kept its leads, and payments took 3 s or timed out.

**Cause.** A machine that stalls hears nobody meanwhile, so it took all the others for stalled too. I had seen that, and guessed it harmless.

**Fix** (`awaitSteadiness` in `replica/attendance.go`). In the round that shows its own stall, and the next, it blames nobody else.

**Test.** `TestAMachineThatKeepsStallingGetsNoLeadBack`, in which the others now seem silent to the machine that stalls. **Cost.** Another's stall in that second is missed.
