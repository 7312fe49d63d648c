# million-3: a full machine does not know it, and its peers fill the other doors

**Found by** the model that ran `million.toml` on separate machines. It is also the likely cause of the collapse of the three zones.

**How it showed.** After a power cut, a slow machine gave its leads to the other three, which then refused peers for two minutes and handed over almost nothing. 11% of the payments failed.

**Cause.** There were four, which [the design](../the-collapse-at-full-size.md#why-it-stayed-full) traces in the logs.

- A slow machine filled its heirs to 99% of their descriptors, just as the failover kept more phones online.
- A machine counted as full only if its links had 99% of its descriptors. Callers at the door take each one that a link leaves, so a machine that refuses peers may never get there.
- No lead went to a slow machine, or to one that was still copying, for less than that.
- Each refused peer asked every other machine in each try, and was then relayed.

**Fix.** A door that refuses callers and gains no links counts as full (`peer/jam.go`). Descriptors come before speed in the plan (`balance/crowd.go`). A refused peer asks one other machine, and nobody is relayed to a full one.

**Tests.** `TestAMachineWhoseLastPlacesAreHeldByCallersCountsAsFull`, `TestADoorIsJammedOnlyIfItRefusesCallersAndGainsNoLinks`, `TestASlowMachineLeavesTheSurvivorsOfAFailureRoomForPeers`, `TestAFullMachineGivesLeadsToASlowOneIfNoOtherHasRoom`,
`TestAMachineThatIsStillCopyingTakesLeadsFromOneThatIsNearlyFull`, `TestAPeerThatItsLeaderRefusesAsksOneOtherMachine` and `TestNobodyIsRelayedToAFullMachine`.

`TestLeadsDoNotGoToAndFroBetweenMachinesThatAreAboutFull` guards the new rules, and passes on the old plan too.

**Cost.** While a machine is away, a slow one may keep shards, whose payments are then slower. Phones of 0.6.0 still ask every machine.
