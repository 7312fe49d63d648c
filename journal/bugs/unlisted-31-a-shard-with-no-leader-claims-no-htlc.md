# unlisted-31: a shard with no leader claimed no HTLC

This is the part of unlisted-31, known-21 and unlisted-28 that lost money. **Found by** the model that reviewed the known bugs of 0.6.0, by reading.

**How it showed.** While a shard had no leader, a payer could close, wait for the timeout, and take back every payment that the hub had passed on.

**Cause.** `Monitor.Punish` did nothing unless the close was revoked.

**Fix.** It also claims received HTLCs whose preimages it has, if that needs no coin. Package `breach` [finds those preimages](../punishing-without-a-leader.md) in the channel's rows, in the letters of this machine's other replicas, and in the payees' claims on chain.

**What is left.** A preimage that only another machine's shards have is missed, and so is a commitment that is newer than this disk. Nothing is timed out, and no second stage is paid for.

**Test.** The three `TestAnHTLCIsClaimedWith...` of package `breach`. The simulator's corner `unclaimed` fails without the watch (`TestAHubWithNoLeaderClaimsTheForwardsThatItHasPaid`).

**Cost.** Nothing while shards have leaders. Such a claim may pay the wallet's first change address.
