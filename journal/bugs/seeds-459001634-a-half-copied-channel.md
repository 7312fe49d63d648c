# seeds-459001634: the watch of a leaderless shard raised an alarm for a half-copied channel

**Found by** the simulator: `splicelab sim --corner any --seed 459001634`.

**How it showed.** The target of a merge lost its leader amid the copy. Its machines began to [watch its channels](../punishing-without-a-leader.md), met one that had only its first two rows, and logged that it could not be watched. No money was at risk, since the source had all the rows and watched it too.

| Option | |
| --- | --- |
| Watch only the channels that the shard owns | During a handover neither side may think that it owns them, and then nobody would watch |
| **Try every channel, and raise the alarm only for one that the shard owns** | Chosen. It also covers what an abandoned move has left |

**Test:** `TestAChannelThatAMoveHasHalfCopiedRaisesAnAlarmOnlyInItsOwnShard`, which fails without the rule.
