# backups-10, suspects-10, suspects-20, stale-4, shards-4, fringe-1: the restart rule guessed wrong about mixed disks

Found by the models that tested backups, suspected losses, shards and the operator's tools.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| backups-10, suspects-10 | One stale disk beside two moved ones froze every channel. `leap` let no copied disk make up for a stale one | If any group shows that the stale disk lacks an entry which the others know it to have flushed, it counts like an empty one. Otherwise the group waits, and says what to do. Either way the channels are only suspect | `TestAnOlderDiskBesideTwoMovedOnesCatchesUpInEveryGroup`, `TestCopiesOfOneMomentWaitIfOnlyOneIsKnownToBeStale` |
| stale-4 | An override of two stale disks froze an idle group, whose third disk was only level with them | It is enough that the third is ahead in any group, and so ran on after the copies | `TestAnOverrideDoesNotCountAnIdleGroupAsStale` |
| suspects-20 | Three stale copies of different moments waited, since two were short | If every disk is proved stale, the group goes on from the best | `TestAGroupGoesOnFromStaleCopiesOfDifferentMoments` |
| shards-4 | Each replica added its own leap, so the shards of one start ended with different counts, and could not merge | A replica that has heard every member adds no leap to one that has written nothing yet | `TestOneStartOnCopiesLeapsOnce` |
| fringe-1 | `init --from-backup` on one lost machine froze a sound hub. A backup's label is its term, which spread | The label is dropped if a sound majority has all of the backup's records | `TestABackupOnOneLostMachineOfASoundHubOnlyCatchesUp` |

**Cost.** A whole restore that only one machine knows of now waits for the operator, and a group that waits does not watch the chain. It used to go on as stale.
If its copies are of different moments, and that machine's is the oldest, it passes for a move, as one that no machine knows of does.

**What was rejected.** Always waiting, which broke the promise that one old disk stops nothing. Going on when the copies are ahead of the stale disk. Machines that were stopped in turn for one backup differ in the same way, so that would hide a restore.
Turning the label into the `Stale` flag: a single stale disk causes no leap, so the label would be lost beside two older disks that show no sign.
