# bolts-9: strangers filled a phone's link

Found by the model that tested offers and addresses.

**How it showed.** Messages to its node id came at over 400 MB an hour, and its payments took seconds.

**Cause.** Only the shard's mailbox had a bound on what a wallet was sent, and a message by node id does not go through it.

**Fix.** `Messenger.deliver` charges every message to its link, and shares that rate among the senders. `admitsOnion` is gone. In a cluster the machine that has the link does this, and is told the sender. [Sharing the rates of onion messages](../sharing-onion-messages.md) has the options.

**Test.** `TestStrangersGetOnlyWhatACustomerLeavesOfAWalletsLink`, on one machine and on two. It replaces `TestAWalletIsSentNoMoreOnionMessagesThanItWouldRead`.

**Cost.** A new frame between machines (`format.MessageSenders`). Until the upgrade is finalized, each machine applies the bound by itself to the requests for an offer.
