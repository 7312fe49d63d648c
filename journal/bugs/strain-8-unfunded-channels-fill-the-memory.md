# strain-8: unfunded channels kept a hub from finishing its start

**Found by** the model that tested strain. Strangers proposed 23,552 channels that each named 483 repayments, and every start then passed 4 GB.

**Cause.** The bounds counted channels in each shard. One machine loads all 48 shards, and the repayments make a channel over ten times as large.

**Fix.** The node admits 49,152 unfunded channels of strangers, of which each shard has its share, but no fewer than 1,024, and those of a shard may name 4,096 repayments (`shard/unfunded.go`). A start drops the repayments that 0.4.0 has stored past four times that, so a hub that it left in this state starts. Keeping only repayments of reversed invoices was dropped: the invoice may be on another shard, and a catch-up can show a repayment before its loss.

**Wrong first** (trust-2, found by the model that tested this fix). A shard's share was 682, so one honest merchant's 512 channels crowded it alone, and were forgotten after 144 blocks.

**Cost.** A default hub's shard takes 1,024 unfunded channels from peers that it does not dial, where it took 4,096.

**Test.** `TestWhatStrangersLeaveUnfundedIsBoundedForTheWholeNode`.
