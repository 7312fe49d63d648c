# wakes-1: a hub on an old disk pays alone for forwards in flight

**Found** by the model that tested stops and restores. Both phones were spliced and present, and the hub ended 300,000 sat short in each of two scenes.

- *Younger.* The forward came after the copy. Its payer was refunded and its payee paid.
- *Moved.* The copy had the forward, and the payer's channel had one more payment since. The hub showed the payer the preimage and booked the forward's fee, and nobody ever spent the output.

**Cause.** The payer closes with a commitment that the disk lacks, and the hub knew no HTLC's script in such a one.

**Tests.** `TestOpenBugAHubPaysAloneForAForwardThatIsYoungerThanItsDisk` and `TestOpenBugAHubPaysAloneIfItsPayersNewerCommitmentIsMinedBeforeTheyMeet`.
