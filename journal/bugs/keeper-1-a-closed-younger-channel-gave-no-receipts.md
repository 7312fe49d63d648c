# keeper-1, keeper-3: a restored hub lost a forward on a younger channel that had no stand-in

**Found by** the model that tested restores under load. It is also in 0.4.0.

**How it showed.** A forward was settled while its payer was away. The payee's channel was younger than the backup, and had closed before the restore. The payer was refunded at the hub's cost.

**Cause.** Only a stand-in asked for a lost channel's receipts. An agreed close gets none, and nor does one that the lost state has swept.

**Fix.** A hub that is proved stale asks for the receipts of each channel in a returned backup that has no stand-in (`groups/shard/lostreceipts.go`), and puts them on the shelf. It asks again after refusing the channel, since an open one ignores the question. Once its close is final, the payee also counts the HTLCs that it was paid in that close.
A receipt that also reaches a stand-in is one payout, because its nonce follows from the channel and the HTLC's id.

**keeper-3** is the payer's side. A phone opened a channel after the backup and made its first payment, so its close had no balance of the hub's and got no stand-in. A peer's close that fits a returned backup now gets one if it has outputs beyond the balances. See `TestARestoredHubCollectsTheFirstPaymentOfAYoungerChannel`.

**Wrong first.** The question was an `ask_close_details`, which a channel that is still open takes for an error before `channel_reestablish`. Every release ignores `paid_htlcs` there.

The first version also named a channel's rows on the shelf by the start of its id, which all channels of one funding share. Their receipts displaced each other, and the restore at 5,004 channels, half of them younger, left about 370 of 450 forwards uncollected. See `TestARestoredHubKeepsTheReceiptsOfYoungerChannelsThatShareAFunding`.

**Limits.** The backup is sealed by us, so a peer cannot make a channel up. It can shelve 131,072 rows for each that was funded, for 2,016 blocks after that backup first came back.

**Test.** `TestARestoredHubCollectsAForwardWhosePayeeHasClosedAYoungerChannel`. **Cost.** One small message for each such channel on each connection. Both ends need this release.

**Seen to fail,** by a later model. Each of the three tests leaves its payment uncollected without its own part of the fix: the question, the stand-in, or the rows' names.
