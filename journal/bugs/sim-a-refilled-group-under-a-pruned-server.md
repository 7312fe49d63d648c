# The simulator blamed a leader that could not yet know it was blind

Seed 200 of the corner `towers` failed with "a blind machine still leads". A merge had emptied a group, and a machine with a pruned server had come to lead it. The check allowed that, since such a group asks for no block.
A split then gave the group slots, and the check failed 0.1 s later. No block had come since, so the server had refused nothing.

The check was wrong. It already gave a new leader until 15 s after the next block, and a refilled group's leader now gets the same, for that group alone. Two runs of that seed, with the server kept pruned until 300 s, show both sides.

| The group is refilled at 210.1 s | Result |
| --- | --- |
| As built | The machine hands the group over at 225.0 s, and the run passes |
| The machine ignores its blindness | The check fails at 227.3 s |
