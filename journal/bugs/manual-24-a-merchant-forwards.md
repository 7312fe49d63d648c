# manual-24: a merchant's settings turn on forwarding

**Found by** the model that read the manual against the code. The two settings that a shop needs are also those that make a server forward.

**The first fix** was only a setting, `forwarding.refuse`, which a shop had to add. At first `init` always wrote that key, which would have kept a new machine from going back to 0.4.0.

**The second** refused a forward while the node had no channel with another peer. That left the shop of two hubs, whose settings and channels are exactly those of a server that is meant to forward. We called that impossible to mend, but only the default was wrong.

**Fix.** A node that is no hub forwards only with `forwarding.enable`. The inference from channels is gone. A server of 0.5.0 that forwards must add the setting, and until then only refuses payments, where a shop that forgot `refuse` risked money.

**Tests.** `TestOnlyAHubForwardsUnasked`, `TestAShopOfOneHubForwardsNothing` and `TestAShopOfTwoHubsForwardsNothing`.
