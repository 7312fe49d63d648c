# vault-5: a crash in an upgrade's first start costs an era

**Found by** the model that tested backups, restores and upgrades.

**How it showed.** Each machine's first start was killed just after it had raised the format. The hub took its disks for copies, and a payer waited 162 blocks, as in [probe-4](probe-4-an-upgrade-counts-as-an-override.md). Nothing was lost.

**Cause.** Raising the format voids the proof that the earlier release's files are no copy, and the imprint was stored only after the log had been read.

**Fix** (`replica/imprint.go`). Before it raises the format, a start that has the proof stores the imprint of a file made for the purpose. The label's own would not do, since the upgrade changes it. A copy carries neither.

**Test.** Two new cases of `TestAnUpgradeInPlaceBeginsNoEra`. The one in place failed before. The finder's case `crash` and its control pass.

**Cost.** Two small writes, once.

## Given up

A backup by `cp -al` before the upgrade changes every file's time of change, so the proof is gone, and the upgrade costs an era as in probe-4: `TestOpenBugABackupByHardLinksMakesAnEarlierReleasesFilesLookLikeACopy`.

**Tried.** Excusing the time of change of a file with more than one link mends that test. But an old backup that was written over the files with its dates, and then linked, has the same times and counts, and passed for the machine's own.
`TestAnEarlierReleasesOwnFilesAreToldFromTheirBackup` now has that case, and failed. A needless era loses nothing, and a missed one can forfeit channels, so it was undone. The manual forbids hard links.

## Since then

The excuse was tried again beside the [freshness mark](../freshness-mark.md), and undone again. A directory of format 4 or 5 has no mark, so the mark does not help.
The change could only pass with a weaker `TestAnEarlierReleasesOwnFilesAreToldFromTheirBackup`, and a second reader refused that.

## manual-16

The payer's wait after such an era grew from 12 blocks to 156 with the claim window. **No fix is possible.** The disk is the same whether the lost state never sent the forward, or signed it with a window.
In the second case the absent payee can claim for 144 blocks after the expiry, and a hub that had refunded the payer sooner would pay for the forward itself.
`TestOpenBugTheClaimWindowPutsOffTheRefundOfAPaymentThatALoneHubNeverSent` measures those 144 blocks, and is expected to fail.
