# push-1: a restored hub forgets a push

**Found by** the authors. A hub collects a payment, and then [splices it into the payee's channel](../resize-on-arrival.md). Until that splice was broadcast, the hub's disks held the only proof of the debt.
If they all went back to an older backup, the payer had paid and the payee got nothing.

**Fix**, in part (`channel/splicing/debtnote.go`, `wallet/pushes.go`). `arrival_result` has a note that is sealed with the hub's seed, and the phone shows it on each connection until it is paid.
A dishonest phone keeps its notes, so the hub pays only with three proofs.

| It has not been paid | Because |
| --- | --- |
| By a state that we still have | The note's number is past that of the channel's last push |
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

**Found by** the model that read the changed tests. It was shown in the rig, and not on real processes.

**How it showed.** A hub collected 300,000 sat to splice in, and went back before it signed the splice. The payer had paid, and the invoice stayed `arriving` for good.

**Cause.** The note counted only on a stale channel. A push changes no commitment, so this channel agreed with its peer and stayed open.

**Fix.** A sealed note whose number is past the channel's last push proves the loss by itself, so that condition is gone. The hub closes the channel by agreement, which rules out a lost splice, and pays by a new channel. The other proofs stay.

**Test.** `TestANoteIsPaidOnceThoughItsChannelIsNotStale` has three ways to go back and four things to lose, against a phone that keeps showing its note. The six cases with an unpaid debt failed without the fix.

**Cost.** A close and an opening for each such debt.

**Wrong first.** That alone reopened steward-2, whose guard knew only of noticed restores. A wallet now notes from which block its list of fundings is whole before any restore.
See `TestAnOverriddenHubPaysNoNoteWhoseRepaymentItReadBeforeAnUpgradeWasFinal`.
