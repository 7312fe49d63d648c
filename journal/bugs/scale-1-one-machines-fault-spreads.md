# scale-1, scale-2, scale-3: one machine's fault spread to the hub

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| scale-1 | One flipped bit in `MACHINES` drained a healthy machine on all of them. The file had no checksum, and the merge lets "drained" win for good. `GROUPS` and `VERSION` spread likewise | Every small file has a second line with a CRC-32C. A damaged one refuses the start, and a running machine rewrites it from memory | `TestEveryFlippedBitOfASmallFileIsRefusedAndMended` |
| scale-2 | A panic over one peer's message ended each machine in turn | [The step is abandoned, and its cause quarantined](../containing-panics.md) | `TestAPanicRestartsOneGroupAndLetsNothingOut`, `TestOnlyTheCulpritAmongManyPeersIsRefused`, `TestAPanicOverInputEndsOnlyThatLink` |
| scale-3 | Damage on a follower lay unseen, and stopped it at a failover | [Scrubbing, and repair of that replica alone](../scrubbing.md) | `TestScrubbingRepairsAReplicaWhileItsGroupGoesOn`, `TestAnHeirThatReadsDamageGivesWayAndKeepsItsVote` |

The checksum is a line of its own because 0.5.0 reads only a file's first JSON value. So it needs no format gate, and a rolling upgrade can still go back.
A cluster's older files gain it at the first start. The label does not, since rewriting it would make the directory look like a copy, and its values go to no other machine.
