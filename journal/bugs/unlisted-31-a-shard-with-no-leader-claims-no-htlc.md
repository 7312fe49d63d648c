# unlisted-31: a shard with no leader claimed no HTLC

This is the part of unlisted-31, known-21 and unlisted-28 that lost money. **Found by** the model that reviewed the known bugs of 0.6.0, by reading.

**How it showed.** While a shard had no leader, a payer could close, wait for the timeout, and take back every payment that the hub had passed on.

**Cause.** `Monitor.Punish` did nothing unless the close was revoked.

**Fix.** It also claims received HTLCs whose preimages it has, if that needs no coin. Package `breach` [finds those preimages](../punishing-without-a-leader.md) in the channel's rows, in the letters of this machine's other replicas, and in the payees' claims on chain.

A hub with more machines than replicas still missed a preimage in a shard that this machine does not hold. The watch now asks each such shard that has a leader, once a block while a close lacks one (`op.FindPreimages`, from format 10 on).

**What is left.** A preimage is missed if its shard has neither a leader nor a replica here, and so is a commitment that is newer than this disk. No second stage is paid for, since only the wallet's leader can give a coin.
Nothing is timed out. A payee that means to claim late need only keep its channel open, and the one answer to that is our own commitment, which a disk that may be old must not publish.

**Test.** The three `TestAnHTLCIsClaimedWith...` of package `breach`. The simulator's corner `unclaimed` fails without the watch (`TestAHubWithNoLeaderClaimsTheForwardsThatItHasPaid`).

**Cost.** Nothing while shards have leaders. Such a claim may pay the wallet's first change address.
