# One payer for each payout

A restored hub learns what its lost state paid from its payees: by their word, or by their claims on chain. It must then collect exactly one incoming HTLC for each of those payouts. In 0.4.0 five places decided that by the payment hash, each in its own way. Some collected too much and others too little, and a fix of one reopened another.

## The model

- **A channel only reports.** `onchain/payouts.go` reports each payout once, with its amount. A claim and a word of equal amount are one payout, unless the word says that its HTLC has left the commitments. Only the peer's word on an HTLC's id ties a payout to an HTLC of the backup with certainty, and only such a payout goes unreported. A payment of our own, or a forward that has ended, also accounts for one.
- **The shard of the hash chooses.** `htlcswitch/lostpayers.go` keeps a bipartite matching of payouts and incoming HTLCs. A new HTLC is collected if there is an augmenting path, so the order of arrival leaves no payout uncollected and collects none twice. An HTLC that needs a guess at an opening fee, or at the parts of a relay, first waits 2 blocks for one that fits.
- **A doubt only delays a failure.** A doubted forward asks that shard like any other payer. Once it is chosen, one channel books it, and its copies in the payee's other channels are dismissed.
- **A choice can be void.** The backup's incoming HTLC may have been failed and retried since. If its channel turns out to lack it, that channel says so, and the payout is free again.

This replaces `guessPart`, `displaced`, `takeClaim`, `Closer.paidOut` and `BookCollected`.

## Options that were not taken

- **Wait with a guess until the incoming HTLC's last safe block.** The expiry of a payer's HTLC is in no script of its own commitment, so a hub that has lost the HTLC does not know that block.
- **Tell a retry from its first attempt by the expiry.** A retry in the same block has the same script. The id works, but only a spliced payee gives it.
- **Let only HTLCs that a close shows ask for a payout.** A forward that the lost state had finished would then never be booked, and a payer on an open channel would wait for nothing.

## What cannot be known

Two payers of one invoice look alike, unless a spliced payee [gives back the hub's tag](bugs/restore-7-an-old-receipt-collects-from-a-second-payer.md). Otherwise the hub collects from one of them, which may be the one that the payee refused. And if the backup's payer has left its channel, the hub cannot know whether it was refunded or had paid. It takes the commoner case, a retry, and collects the other payer's HTLC if that is still there.

## Cost

A guess comes 2 blocks later. Each choice is one more letter to every shard, and only after a restore. Format 8 adds `Collected`, `Absent` and `NoLoss`. Before `cluster finalize` a choice is never void, a guess does not wait, and a relay watches only the channels of the backup.
