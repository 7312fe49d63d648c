# shards-2 to 9, roots-2, roots-5: a move or a wrong clock changed facts

Found by the models that tested shards, traced the roots, tested suspected losses and embedded the node.

| Bug | How it showed, and why | Fix | Test |
| --- | --- | --- | --- |
| shards-2 | A stream gave `open` after `paid`. A reader that began past a trimmed adoption never heard of its origin | A reader with no stamp gets all earlier origins | `TestEventsNameTheShardsThatTheyFollow` |
| shards-3 | Exports failed during a copy. The bookkeeper did not number a move's letters | The Box tells it of each | `TestAnExportFindsWhatIsInTransitWhileAMoveCopies` |
| shards-5 | A split made a lone hub doubt a confirmed channel. The confirmation was only in memory | It is stored with the process's number, apart from `Guard.Process` | `TestAMoveOnALoneHubKeepsAPeersConfirmation` |
| shards-6 | A merge doubled a hold. The queue was loaded in the order of two shards' serial numbers | It is sorted by deadline | `TestAMergeLengthensNoHold` |
| shards-7 | A late proof disowned new invoices, since a shard took its own start for the process's | The process gives the date | `TestAfterAMoveOldNewsOfARestoreDisownsNoNewInvoice` |
| shards-8 | A split undid `DisconnectPeer`, by repeating an earlier call that still waited | The disconnection answers that call | `TestADisconnectionEndsTheCallsThatWaitToConnect` |
| shards-9 | A lone hub that became a cluster reported a gap in its forwards | The stored epoch says that it was a lone hub's | `TestOnlyALoneHubsBecomingAClusterExcusesANewEpoch` |
| roots-2 | One start with a fast clock dated a restore a year ahead, and no invoice could be paid until then | Once the clock and the newest block agree, they cap that date | `TestTheChainCorrectsARestoreThatAFastClockDated` |
| roots-5 | Five seconds with a fast clock deleted all forwards | They expire only if the newest block's date agrees | `TestTheOldestGoAtEachLimit` |
| suspects-24 | 100,000 closes of other people's barred a lone hub's merges | Rows that the target has too are not counted | Only its script |
| suspects-27 | A restored phone waited for a cooperative close that had been mined | The close is known by the funding that the channel's id is made of. After a splice the peer's next connection still ends the wait | `TestTheWaitForALostChannelEndsWithItsCooperativeClose` |
| embed-4 | A restored wallet showed a complete 0 while a channel younger than its backup was closing | Disowned channels count after any rollback | `TestABalanceIsIncompleteUntilAChannelYoungerThanTheBackupHasClosed` |

**Cost.** A lone hub saves a channel at its first reconnection in each process. Format 8 has two more fields, so a cluster gains roots-2 at `cluster finalize`.

**What was rejected.** Capping a restore's date by the clock alone: one start with a slow clock would then let an invoice be paid twice. Changing the date itself, which is part of every channel's epoch.

**The rest of shards-5.** A channel whose peer had not been back since the start still counted its 144 blocks from the last move. A lone hub's shards now share that count in memory (`TestAMoveOnALoneHubLengthensNoWaitForAPeer`).
