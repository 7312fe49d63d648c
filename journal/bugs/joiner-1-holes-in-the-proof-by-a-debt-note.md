# joiner-1 to joiner-3: holes in the proof by a debt note

**Found by** the model that attacked the second fix of [push-1](push-1-a-restored-hub-forgets-a-push.md), on real processes. That fix caused joiner-1 and joiner-3.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| joiner-1 | Each late note halted a recovered hub again | Its channel had agreed since the first proof, so the note passed for the sign of a further restore | A note is such a sign only if there has been no proof |
| joiner-3 | The hub paid the note, and also refunded the payer | The channel's agreement came first, and ended the doubt about the forward | The phone sends the note before its `channel_reestablish` |

**Tests.** `TestALateNoteDoesNotHaltARecoveredHubAgain` and `TestASlowNoteComesBeforeTheAgreementThatWouldRefundItsPayer`.

**Cost.** An unpaid note goes twice on each connection. A dishonest phone that holds its note back until the payer is refunded still costs the hub that payment, as an absent payee does (leads-7).

## joiner-2, open

The hub reads a note only for a channel that it still has. If the phone force-closes and then sleeps until the restored hub has archived that channel, the invoice stays `arriving`, with no alarm.
This is older than that fix. No cure has been tried: the archive would have to keep the channel's last push. `TestOpenBugANoteIsIgnoredOnceItsChannelIsArchived` shows it.
