# push-1: a restored hub forgets a push

**Found by** the authors. A hub collects a payment, and then [splices it into the payee's channel](../resize-on-arrival.md). Until that splice was broadcast, the hub's disks held the only proof of the debt.
If they all went back to an older backup, the payer had paid and the payee got nothing.

**Fix**, in part (`channel/splicing/debtnote.go`, `wallet/pushes.go`). `arrival_result` has a note that is sealed with the hub's seed, and the phone shows it on each connection until it is paid.
A dishonest phone keeps its notes, so the hub pays only with three proofs.

| It has not been paid | Because |
| --- | --- |
| By a state that we still have | The channel is stale, and the note's number is past that of its last push |
| By a lost splice | A final close has spent the very funding that the note names |
| By a lost repayment in a new channel | The wallet has made no funding since the note that could have held it. That also covers a shard which is rolled back alone |

**Wrong first.** The note's number was compared with the channel's serial, which a frozen channel goes on using for its wallet tickets.
The debt was also booked as an `arrival`, though the `close` row of the payer's channel already has that money.

**Cost.** 88 bytes in the result, a row on the phone until the lock, and a short list in the wallet's record. It begins with format 8 at both ends.

**Tests.** `TestARestoredHubRepaysAPushThatIsYoungerThanItsBackup`, which was the open bug's, `TestARestoredHubRepaysAPushThatFollowedALostSplice`, `TestANoteGetsNothingThatHasBeenPaid` and `TestAnAlteredNoteGetsNothing`.

## Given up

A phone that went offline before the result has no note: `TestOpenBugARestoredHubForgetsAPushWhoseNoteNeverReachedThePhone`. Neither end then has anything that differs from an offer which was dropped, and a note
in the offer would be good for a payment that was never collected.

If the lost state funded a large enough channel after the note, the chain does not show for whom. The hub logs the debt, and leaves it to the operator. It ignores a note for a channel that its backup lacks,
since it has no record there of which notes it has taken.
