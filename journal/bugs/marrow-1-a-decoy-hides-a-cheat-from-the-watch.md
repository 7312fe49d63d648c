# marrow-1: an unfunded channel that named a real funding hid a cheat from the watch of a shard with no leader

**Found by** a model that tested 0.6.0 with a dishonest peer.

**How it showed.** A customer's second node id proposed a channel on the first one's funding, and never funded it. With two machines of three down, the customer's revoked commitment went unpunished.

**Cause.** The watch kept one alias for each funding, so only the decoy got a Monitor.

**Fix.** It keeps them all, and follows each.

**Test.** `TestOtherChannelsThatNameTheFundingHideNoCheat`.

**Cost.** A slice for each funding, while a shard is watched.
