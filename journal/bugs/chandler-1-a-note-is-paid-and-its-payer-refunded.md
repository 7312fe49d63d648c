# chandler-1 to chandler-4: a hub pays a debt note and also refunds the payer

**Found by** the model that attacked the late fixes to restores, on real processes.

## chandler-1 and chandler-2, ended by undoing a fix

9c894482 had a hub pay [a phone's debt note](push-1-a-restored-hub-forgets-a-push.md) even if its channel was not stale, as after an override or an unnoticed restore. It closed the channel by agreement, and paid by a new one.

- **chandler-1.** If the backup had the payer's HTLC, the hub paid the note's 594,000 sat and also refunded the payer, with no alarm. `CollectPush` takes the note's preimage only for a channel that was rolled back.
- **chandler-2.** If the phone had signed the lost splice, its end of the close waited for a candidate that the hub had forgotten. The phone's own balance was frozen until it force-closed.

Those are worse than the bug, which leaves a visible debt that the operator can pay by hand. So the commit was undone.

The [second fix](push-1-a-restored-hub-forgets-a-push.md#an-override-or-a-restore-that-goes-unnoticed) treats the note as a proof, collects, and force-closes. `TestANoteIsPaidOnceAndCollectedThoughItsChannelAgrees` has both scenes.

## chandler-4

After an unnoticed restore, a splice that the lost state had broadcast delivered the push, and halted the hub. The hub then still failed the payer's HTLC, although it had seen the preimage in the note. 0.4.0 loses this too.
The cause was that of chandler-1, and the second fix ends it: `TestThePayerOfASpliceInTheMempoolPaysAfterAnUnnoticedRestore`.

## chandler-3

A restored node kept only in memory the points that [a peer's storage](../../docs/recovery.md) gives back for its cancelled payments. If it restarted before the close was mined, those HTLCs stayed unswept until the peer connected again.

**Fix.** The closer stores them, from format 8 on. That costs about 70 bytes for each such closing channel. `TestARestartBeforeACloseIsMinedKeepsTheBackupThatThePeerReturned` shows it.
The first scene missed the bug, because the disk still had the close's point. The lost state must have made an earlier payment too.
