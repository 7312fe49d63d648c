# vault-5: a crash in an upgrade's first start costs an era

**Found by** the model that tested backups, restores and upgrades.

**How it showed.** Each machine's first start was killed just after it had raised the format. The hub took its disks for copies, and a payer waited 162 blocks, as in [probe-4](probe-4-an-upgrade-counts-as-an-override.md). Nothing was lost.

**Cause.** Raising the format voids the proof that the earlier release's files are no copy, and the imprint was stored only after the log had been read.

**Fix** (`replica/imprint.go`). Before it raises the format, a start that has the proof stores the imprint of a file made for the purpose. The label's own would not do, since the upgrade changes it. A copy carries neither.

**Test.** Two new cases of `TestAnUpgradeInPlaceBeginsNoEra`. The one in place failed before. The finder's case `crash` and its control pass.

**Cost.** Two small writes, once.

**Left, as part of probe-4.** A backup by `cp -al` before the upgrade changes every file's time of change, so the proof is gone. A count of links above one cannot excuse that, since such a backup has it too when it is put back. The manual forbids hard links.
