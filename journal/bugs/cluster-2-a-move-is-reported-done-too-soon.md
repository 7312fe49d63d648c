# cluster-2: a move is reported done before any other member knows

**Found by** the model that fixed replication, when `TestAMachineThatStaysAwayIsReplaced` failed on a loaded host.

**How it showed.** A leader said that a dead machine held nothing, and was stopped. The two that remained had no leader until it came back.

**Cause.** A change binds once it is known to be committed. The news had not left the leader, so the others still needed a majority of the old voters too.

**Fix** (`unfinished` in `replica/core`). A leader's status shows the move as under way until another member's packet carries the new epoch.

**Not chosen.** Acting on the move's end as soon as it is in a log. Two old voters may then not know that the move has begun to count, and could elect a second leader.

**Test.** `TestAMoveIsNotReportedDoneUntilAnotherMemberKnows`, which fails without it. **Cost.** A drain ends one round trip later.
