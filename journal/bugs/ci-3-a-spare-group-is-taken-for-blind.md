# ci-3: the simulator takes a spare group's leader for blind

**Found by** CI. Seed 16 of `stale-deadlines` failed with "a blind machine still leads one of the hub's groups", once other changes had altered its course.

**Cause.** The checker was wrong. That machine's server gave out no blocks, but it led only a group with no slots, which asks for none. The manual calls a node blind if its server refuses a block that it needs.

**Fix.** The check passes over that one pairing. It still holds for every group with slots, for the control group, and for a spare group with any other fault of its server. No seed, limit or workload changed.

**Not taken.** Having idle groups download blocks only to test the server. A group that is given slots asks at once, and its machine then gives up its leads.

**Test.** `TestAStaleHubKeepsThePromisesAtItsDeadlines`.
