# recorder-3, recorder-4, recorder-5, recorder-6, forwards-1, forwards-2, unlisted-7, suspects-7, hunches-1, backups-11: lost forwards were matched by their hash

**Found by** the model that checked recorded histories (recorder), and those that tested backups and followed up leads (backups, suspects, hunches). forwards-1, forwards-2 and unlisted-7 were known from earlier models' tests.

**Cause.** After a restore, a payment hash stood for an HTLC. [One payer for each payout](../lost-payouts.md) has the model that replaces this, and its cost.

| Bug | How it showed | Fix | Test |
| --- | --- | --- | --- |
| recorder-3 | A forward that waited in the backup hid the claims of its retry, so the hub refunded a payer for whom it had paid | A doubted offer hides no payout | `TestARestoredHubCollectsTheRetryOfAForwardThatWasWaiting` |
| forwards-1 | The same, for a first attempt that the backup had as sent | The id tells them apart, or else the first payer's close frees the payout | `TestARestoredHubCollectsTheRetryOfAForwardInItsBackup` |
| recorder-4 | One payout settled two waiting payers | Each needs a payout of its own | `TestARestoredHubCollectsFromOneOfTwoWaitingPayers` |
| recorder-5, backups-11 | A preimage that came just before its doubt was not used. The payer was refunded, or the export had a false `loss` and `gain` | Doubts are compared with the payouts whenever either changes | `TestAPreimageThatComesWithThePayersRevocationIsUsed` |
| recorder-6 | Each channel of a peer booked the whole of a doubted relay | The first dismisses the other copies | `TestARelayThatWentByTwoChannelsOfOnePeerIsBookedOnce` |
| forwards-2, unlisted-7 | A guess at an opening fee, or an uncollected part, let one payout collect two HTLCs | The matching, and the wait before a guess | `TestOneClaimCollectsFromOnlyThePayerThatFits`, and the invariant `TestEachPayoutCollectsExactlyOneHTLC` |
| suspects-7 | A relay that went by a channel younger than the backup was refunded | It is reviewed like any forward | `TestARestoredHubCollectsARelayThatWentByAYoungerChannel` |
| hunches-1 | After a mere crash, the claim of a known HTLC collected a second payer's waiting payment | The search of whole blocks leaves out the shard's own closes | `TestTheClaimOfAKnownHTLCCollectsNoDoubtedPayment` |

**Wrong guesses.** The first version still collected from two payers when they were on different shards: the search of whole blocks took the hub's own claim from the first for a payout. That search now counts only for a hash with no reported payout. Reviewing every relay also kept one waiting until its expiry after an override, so the review ends when the routing peer has reestablished only channels that the hub knows.

**Left open.** Which of two equal payers was forwarded is [restore-7](restore-7-an-old-receipt-collects-from-a-second-payer.md). The doubtful offer of a relay that was fully sent still counts as 1 msat in the history of forwards.
