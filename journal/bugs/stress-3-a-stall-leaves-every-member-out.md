# stress-3: a stall of 3 s at the hub leaves every member out of a settlement for good

**Found by** the model that tested stress.

**How it showed.** With slow disks for 5 s during a bump, all 20 members "did not answer in time". They were never invited again, so the next bump failed in 2 ms.

**Cause.** A step's 3 s began when the order was written, and so counted four of the hub's own flushes against the member. A member that was only late was
dismissed for good, and the ordered rate was forgotten.

**Fix** (`settlement/stall.go`).

- While a step waits, the coordinator times an echo to each shard that it waits for, twice a second. It is timed from when it was due, so a frozen coordinator counts too.
  After one that took over 0.5 s, that shard's connected members get 6 s more. Members that have taken the step wait 25 s at most for that. With none, the step waits 2 minutes.
- A member whose pause ran out is tried again, whichever end gave up. If all four tries fall in a stall, it keeps its place for another round.
- A member that was late is invited to later replacements.
- A bump that loses every member is made by a child, unless they were all offline. Then no timer has decided anything, and the operator is told that it was not replaced.
  (A child in that case too was tried. It also made the settlement too dear for the double spend in the script of splices-12.)

**Wrong guesses.** One receipt for each order misses a stall that begins within the step. And the first test showed a second way out: the hub had finished its attempt, its
signature waited for the disk, the member aborted by its own clock, and the hub took that for a refusal.

**Tests.** `TestAStallOfTheHubCostsNoMemberItsPlace` (each step, each group, first round and bump), `TestAMemberThatWasLateIsInvitedToTheNextBump`,
`TestABumpForWhichEveryMemberIsLateIsMadeByAChild`.

**Cost.** Two letters a second for each shard in a step that lasts over 0.5 s. On a hub whose mail always takes over 0.5 s, a silent member holds up a step for 25 s, not 3.
