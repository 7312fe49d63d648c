# joiner-1 to joiner-3: holes in the proof by a debt note

**Found by** the model that attacked the second fix of [push-1](push-1-a-restored-hub-forgets-a-push.md), on real processes. That fix caused joiner-1 and joiner-3.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| joiner-1 | Each late note halted a recovered hub again | Its channel had agreed since the first proof, so the note passed for the sign of a further restore | A note is such a sign only if there has been no proof |
| joiner-3 | The hub paid the note, and also refunded the payer | The channel's agreement came first, and ended the doubt about the forward | The phone sends the note before its `channel_reestablish` |

**Tests.** `TestALateNoteDoesNotHaltARecoveredHubAgain` and `TestASlowNoteComesBeforeTheAgreementThatWouldRefundItsPayer`.

**Cost.** An unpaid note goes twice on each connection. A dishonest phone that holds its note back until the payer is refunded still costs the hub that payment, as an absent payee does (leads-7).

**Its row.** That payment was in the export only as the push of an opening. A row for every note whose payer is never found would be wrong in the commonest case, where the lost state collected and nothing is left to find.

So a hub that sells now keeps, for each payee, the last 32 forwards that it has failed because a restart had interrupted them (`shard/latenotes.go`). When a note's debt has such a hash, the payer's shard is asked.
It books an `arrival` and a `loss` if both ends have signed that HTLC out of a channel that is not stale, since no lost state can then have collected it there. That costs one row's write for each such forward, and needs format 10.
[Its own entry](joiner-3-a-late-note-costs-a-restored-hub.md) has the later cases. `TestANoteThatComesAfterTheRefundIsBookedAsALoss` was the expected failure, and `TestALateNoteIsNoLossIfTheLostStateHadCollected` guards the other side.

## joiner-2: a note for an archived channel

The hub read a note only for a channel that it still had. If the phone force-closed and then slept until the restored hub had archived that channel, the invoice stayed `arriving`.

**Fix** (`shard/latenotes.go`). When a channel ends, a hub keeps its id, its last push and the funding that its close spent, in one row for each peer. One function checks a note against that or against a live channel.
Keeping the channel itself for longer would only have moved the limit. The row holds 32 of a peer's channels, and none that was archived before format 9. It first held the newest, so 32 later closes pushed out the one that mattered. Those that closed stale now go last (`TestANoteOutlastsManyLaterClosesOfItsPeer`).

**Test.** `TestANoteIsPaidOnceAfterItsChannelIsArchived`, which also shows the note again after a failover and after a second restore.

**What is left.** After a restore that goes unnoticed, that channel does not close stale, and 32 later closes still push it out (`TestOpenBugManyClosesPushOutANoteAfterARestoreThatIsUnnoticed`).
It then looks like every other closed channel, so only a row with no bound would keep it. The phone must connect for each of those channels, and it shows its note on every connection, so only one that withholds the note gets that far.
