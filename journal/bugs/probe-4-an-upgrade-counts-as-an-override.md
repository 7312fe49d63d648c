# probe-4: a plain upgrade of a cluster holds a payment to a sleeping phone for 162 blocks

**Found** by the model that probed the fixes. A force-close also waited 144 blocks for its peer, and an overdue HTLC was not taken back.

**Cause.** The fix of [tally-1](tally-1-a-backup-from-before-the-upgrade.md) took every directory with no imprint for a copy, so every upgrade began a new era.

**Fix** (`store/original_linux.go`). A directory of an earlier release is the machine's own if its files' times prove that. No program can choose a file's time of birth or of change.

| Demand | What fails it |
| --- | --- |
| No file was written before it was born | A copy that keeps dates, also of some files only, and also if the old release has since run on it |
| A small file was written at least 1 s after its birth, and has not changed since. Both releases make one as they start and end it as they stop | A copy that keeps no dates; one that keeps them and writes over the old files |
| The label was written when it was born | A copy that keeps no dates and writes over the old files |

Without the proof it counts as a copy, as before: after a kill or a `chown`, or with no times of birth. The proof is taken only while the label has the old format, since our own run on a copy would leave it too.

**Tests.** `TestAnUpgradeInPlaceBeginsNoEra` fails without the fix. `TestAnEarlierReleasesOwnFilesAreToldFromTheirBackup` fails with any one demand taken out.
On the real programs the tester's script now ends after 20 s, and tally-1's still publishes nothing after `cp -a`, `cp -r` or `tar -m`. rsync was not at hand.

**Cost.** A snapshot of a whole disk from before the upgrade is no longer doubted for its age alone. It is the same as the disk that is to be upgraded, in every byte and time, so it is like any other snapshot ([known-6](known-6-records-dropped-unsaid.md)).

**Not taken.** The order of the times of writing alone: a copy of a large state and then a small log looks like a run. The machines' agreeing on a clean stop: three backups of one stop agree too.

## An orderly stop

A second model tried to refute the argument below, and found that it does not cover a hub that is told to stop. That hub still knows that it has signed nothing, and its next start would fail those payments anyway.
So it now refuses them before it stops (`endHolds`), and any copy of the disk has that refusal. `TestALoneHubThatIsStoppedRefusesWhatWaitsForASleepingPhone` fails without it. A hub that answers no call stops 2 s later.

## Given up

After a real override, or a crash of a hub of one machine, a waiting forward is still held until its payee is back or its expiry has passed: `TestOpenBugAPaymentToASleepingPhoneOutlastsItsHoldWhenALoneHubRestarts`.
A lone hub that restarts cannot tell its disk from a snapshot of it, whose lost state may have signed the forward. Only the payee knows, and a refund without its word is [leads-7](leads-7-restored-hub-refunds-a-held-forward.md), which loses the money.
