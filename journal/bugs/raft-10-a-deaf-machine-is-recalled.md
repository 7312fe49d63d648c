# raft-10: a machine that can send but not receive is recalled, and the next restart stops the hub

**Found by** the model that tested replication.

**How it showed.** A machine came back with its port closed, and was recalled in every group. Another then restarted, and waited for it for ever.

**Cause.** Any packet counted as hearing a machine, its own unanswered questions too.

**Fix.** A packet counts if it is a reply or a leader's, or if the Host finds that its machine [answers](raft-7-a-mute-adviser.md). So a deaf machine is also sidelined in the first place.

**Tests.** `TestAMachineThatHearsNothingIsSidelinedAndStaysSo`. `TestAMachineThatOneOfTheOthersHearsIsNotSidelined` opened one direction of one link and expected a recall, which is this bug. It expects none
until that link is open both ways, and then one as soon as before.

**Cost.** A machine that returns and is outside Raft is recalled up to a second later.
