# chandler-1 to chandler-4: a hub pays a debt note and also refunds the payer

**Found by** the model that attacked the late fixes to restores, on real processes.

## chandler-1 and chandler-2, ended by undoing a fix

9c894482 had a hub pay [a phone's debt note](push-1-a-restored-hub-forgets-a-push.md) even if its channel was not stale, as after an override or an unnoticed restore. It closed the channel by agreement, and paid by a new one.

- **chandler-1.** If the backup had the payer's HTLC, the hub paid the note's 594,000 sat and also refunded the payer, with no alarm. `CollectPush` takes the note's preimage only for a channel that was rolled back.
- **chandler-2.** If the phone had signed the lost splice, its end of the close waited for a candidate that the hub had forgotten. The phone's own balance was frozen until it force-closed.

Those are worse than the bug, which leaves a visible debt that the operator can pay by hand. So the commit is undone, and `TestOpenBugAnOverriddenHubIgnoresTheNoteOfAPush` is back.

**Left to try.** A sealed note past the channel's last push proves a lost state. It should have the effect of every other such proof, after which the existing rules would collect, force-close and repay.

## chandler-4, open

After an unnoticed restore, a splice that the lost state had broadcast delivers the push, and halts the hub. The hub then still fails the payer's HTLC, although it had seen the preimage in the note. 0.4.0 loses this too.
The cause is probably that of chandler-1, and was not traced. No cure has been tried.
`TestOpenBugAnUnnoticedRestoreRefundsThePayerOfASpliceInTheMempool` shows it. Its control is `TestThePayerOfASpliceInTheMempoolPaysAfterACrashOrADeclaredRestore`.

## chandler-3, open

A restored node keeps in memory the points that [a peer's storage](../../docs/recovery.md) gives back for its cancelled payments. If it restarts before the close is mined, those HTLCs stay unswept, with an alarm, until the peer connects again.
It is what is left of stale-1 for such a peer. Storing the points should end it. That has not been tried.
`TestOpenBugARestartBeforeACloseIsMinedForgetsTheBackupThatThePeerReturned` shows it, and requires the money to come back with the peer. Its control is `TestARestoredNodeTakesBackItsCancelledPaymentThoughThePeerLeavesBeforeItsCloseIsMined`.
The first scene missed the bug, because the disk still had the close's point. The lost state must have made an earlier payment too.
