# push-1: a restored hub forgets a push

**Found by** the authors. A hub collects a payment, and then [splices it into the payee's channel](../resize-on-arrival.md). Until that splice was broadcast, the hub's disks held the only proof of the debt.
If they all went back to an older backup, the payer had paid and the payee got nothing.

**Fix**, in part (`channel/splicing/debtnote.go`, `wallet/pushes.go`). `arrival_result` has a note that is sealed with the hub's seed, and the phone shows it on each connection until it is paid.
A dishonest phone keeps its notes, so the hub pays only with three proofs.

| It has not been paid | Because |
| --- | --- |
| By a state that we still have | The channel is stale, and the note's number is past that of its last push |
| By a lost splice | A final close has spent the very funding that the note names |
| By a lost repayment in a new channel | The wallet has no record of such a push since the note, and no lost funding has that debt's mark in its lock time. That also covers a shard which is rolled back alone |

**Wrong first.** The note's number was compared with the channel's serial, which a frozen channel goes on using for its wallet tickets.
The debt was also booked as an `arrival`, though the `close` row of the payer's channel already has that money.

**Cost.** 92 bytes in the result, a row on the phone until the lock, and a short list in the wallet's record. It begins with format 8 at both ends.

**Tests.** `TestARestoredHubRepaysAPushThatIsYoungerThanItsBackup`, which was the open bug's, `TestARestoredHubRepaysAPushThatFollowedALostSplice`, `TestANoteGetsNothingThatHasBeenPaid` and `TestAnAlteredNoteGetsNothing`.

## Three more cases

**A lost state that sold channels.** Any large lost funding used to count as a possible repayment, so a hub that sells channels would almost never have paid. Repayments have since been marked for stale-3, and the mark now decides.
`TestARestoredHubRepaysAPushThoughItsLostStateHasSoldOtherChannels`.

**A channel that the backup lacks.** Its stand-in now takes the note, which the phone repeats at each block because the stand-in comes only after the close. The wallet's record keeps a note from counting twice.
A stand-in's commitment can be forged on any output, so the note had to name the funding's output and not only its txid. `TestARestoredHubRepaysAPushToAChannelThatItsBackupLacks`.

**Such a channel in which the hub had no balance.** Its close got no stand-in, so the note was ignored. We wrote code to make one for a note with a good seal, and then found that the test passed without it.
Since [receipt-1](receipt-1-holes-in-the-receipts.md), such a close gets a stand-in because the phone's balance might be an HTLC. So only the test was kept: `TestARestoredHubRepaysAPushToALostChannelInWhichItHadNoBalance`.

## What cannot be fixed

A phone that went offline before the result has no note: `TestOpenBugARestoredHubForgetsAPushWhoseNoteNeverReachedThePhone`. No fix is possible. The phone and the backup then hold the same bytes as after an offer that was dropped,
so a hub that paid in the one case would pay in the other, and a stranger can collect dropped offers for nothing. To wait for the phone's acknowledgement before settling with the payer only moves the doubt to that message.

## An override, or a restore that goes unnoticed

**Found by** the model that read the changed tests, from a failed run of another's checker. The hub took a note only on a stale channel. A push changes no commitment, so after those faults the payee's channel agreed and stayed open, and the invoice stayed `arriving`.
The first cure was [undone](chandler-1-a-note-is-paid-and-its-payer-refunded.md).

**Fix** (`channel/debtnote.go`). Only a later state can have sealed a note that is past the channel's last push, so it is a proof like any other, and halts the hub. The hub fails that channel, asks the phone to publish,
and uses the preimage to collect from the payer. The three proofs above then decide whether it pays. A payee's unsealed receipt now also counts once its channel has proved the disk old.

| Option | Why not |
| --- | --- |
| Mark the channel as proved stale | The note does not show that our commitment is revoked. A phone could hold its note back, take a forward, and then leave the hub unable to time that out. So the commitment is only withheld, as after a lost splice in the mempool |
| Trust the seal on any channel with that id | A peer chooses a new channel's temporary id, so a note that was paid long ago would halt a sound hub. The channel must be ours or funded |

**Tests.** `TestANoteIsPaidOnceAndCollectedThoughItsChannelAgrees` has four kinds of loss, with and without the payer's HTLC in the backup, and four things that the lost state did next.
`TestAPaidNoteNeitherHaltsASoundHubNorClosesItsChannel` and `TestAPaidNoteProvesNothingOnAnUnfundedChannelThatTakesItsID` have the dishonest phone.

**Cost.** A force-close, and a halt until `spliced recover`. No stored or sent form changes.
