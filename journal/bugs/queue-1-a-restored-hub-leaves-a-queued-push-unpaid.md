# queue-1: a restored hub leaves a queued push unpaid

**Found by** the authors, while they built [the queue of pushes](../a-standing-policy.md#one-channel).

**How it showed.** A payment was collected, and waited for an earlier splice. The hub was restored, and its payee got nothing in two cases.

| The backup | Cause | Fix |
| --- | --- | --- |
| Has the debt, and lacks a later splice | The hub could not tell which push that splice had delivered, and it ignored the notes of pushes that it knew | A push that ends as `unknown` is marked as undecided. Its note then counts, as for a push that the backup lacks |
| Lacks the debt, and the earlier splice loses to a rival or to the close | The one note named the funding of the likeliest candidate | The hub seals a note for the present funding and for each candidate. A channel closes on only one, so the debt is paid once |

A second fault lay behind the second case. The hub took one note for each push, so an outdated one kept out the right one. It now takes one for each funding.

**Not chosen.** A close on a funding that the backup knows proves by itself that no lost splice was mined, whatever the note names. That needs no new record, but leaves out a rival candidate and a backup that is two splices old.

**Tests.** `TestARestoredHubPaysOnlyTheQueuedPushesThatNoLostSpliceHasDelivered` restores at each of ten blocks, against a phone that shows every note it has ever had. `TestARestoredHubPaysAQueuedPushWhicheverFundingTheChannelClosesOn` has the second case.

**Cost.** 88 bytes for each candidate, in the result and on the phone. The second fix needs this release at both ends, and both need format 10.
