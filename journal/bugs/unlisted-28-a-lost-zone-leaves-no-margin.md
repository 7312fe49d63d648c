# unlisted-28: with a zone lost, each further restart stopped the hub

**Found by** a run of `speed/zones.toml`. With one zone of three lost, two restarts on bad disks left the hub without a majority for 12 s and 8 s, and 128 payments failed.

**Cause.** Four voters of six are a bare majority, and the lost two kept their seats for 10 minutes.

**Fix** (`balance.regainMargin`). After 20 s the group drops one of the two. Three of the four survivors are then a majority.

**Wrong guess.** We had weighed only dropping both, after which the group could not lose another zone. With one left, the lost zone and either of the others are still a majority, and half as much is copied when it returns.

**Tests.** `TestSixReplicasOutliveAZoneAndThenAMachine` failed before. `TestOnlyAGroupOfSixDropsOneOfTwoLostVoters` has the other sizes.
In one run each of the small `zones.toml` on three busy cores, the slowest payment took 9.8 s before and 1.8 s after, and 54 and none took over 5 s. The full size was not run again.

**Cost.** A zone that was away for over 20 s copies half of its replicas again. If a second zone is lost before the first has restarted, that restart needs four reports and has three, so the group waits for the second or for an override.
Both used to hold only after 10 minutes.

**What remains has no fix.** A restart in those 20 s still stops the group until that machine is back (`TestOpenBugWithAZoneLostARestartStopsTheGroup`). A shorter wait would only move the limit:
three voters of six cannot go on, since the other three may be cut off and would go on too. The same holds for two of four.
