# restore-2: after an override that lost records, a payment of the hub's stays pending for good

**Found** as a lead by the model that checked a record against the promises, and reproduced in the rig.

**Cause.** A payment and its channel are on two shards. One lost the offer, or the result, after the other had dropped the letter. Nothing else ends a payment.

**Fix** (`htlcswitch/orphans.go`). A shard that begins a new era tells all of them, and each lists its pending payments. One that is still pending 144 blocks after its expiry becomes `unknown`. A later preimage still makes it `succeeded`.

**Test.** `TestAPaymentOfTheHubsThatAnOverrideHasCutInTwoEnds`, which fails without the fix in both directions.

**Cost.** Each shard reads its payments' rows once after an override, 1,000 in a step.

**Not taken.** Asking the channel's shard whether it has the offer would be sooner, but an offer can wait in six places and travel by way of a third shard. The export of such a hub still shows a difference, rightly: the records of what moved are gone.
