# tally-2: after one override, every later failover holds a payment to a sleeping phone until it expires

**Found** by the model that checked a record against the promises. A day after a harmless override, a leader's restart kept a parked payment for 162 blocks, where it should fail after 20 s.

**Cause.** A channel stored its epoch only when it revoked. So each new leader took an idle channel for one just restored, and doubted all that was parked for it.

**Fix** (`shard/doubt.go`, `channel/wariness.go`). A cluster's shard stores the epoch, and only its first leader in one doubts the parked payments and the orders' parts. A channel stores its peer's confirmation, so a
force-close after a later failover does not wait for 144 blocks either. A node of one machine does neither, since each of its starts may be a snapshot's.

**Tests.** `TestAFailoverLongAfterAnOverrideHoldsAPaymentOnlyForItsTime` and `TestAPeersWordAfterAnOverrideOutlastsAFailoverButNoOverride`, which fail without it.

**Cost.** One write for each channel at its first connection after an override or the upgrade. A forward that is in the mail at a failover is still doubted if its payee has not been back since: a letter does not carry its epoch.
