# upkeep-13: `finalize` stopped the only machines that had the history of forwards

**Found by** the model that tested upgrades in 0.6.0.

**How it showed.** A hub was upgraded by replacing its machines. The drained ones exited at `finalize`, before their forwards had been copied, and [the wait then ran out](roll-11-a-silence-ends-the-wait-for-forwards.md).

**Cause.** `finalize` waited for a drained machine's replicas, and not for its archive.

**Fix.** It answers `busy` while a machine that it would stop is still handing its forwards over.

**Test.** `TestFinalizingStopsNoMachineWhoseForwardsOthersLack`.

**Cost.** `finalize` comes later.
