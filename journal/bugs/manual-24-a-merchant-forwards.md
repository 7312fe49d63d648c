# manual-24: a merchant's settings turn on forwarding

**Found by** the model that read the manual against the code. The two settings that a shop needs are also those that make a server forward.

**The first fix** was only a setting, `forwarding.refuse`, which a shop had to add. At first `init` always wrote that key, which would have kept a new machine from going back to 0.4.0.

**Fix.** The manual's merchant has channels with one hub, and listens for nobody else. Any forward through it leads back to that hub, and serves no payee.
So a node that is no hub now refuses a forward while it has no channel with another peer. That needs no setting, and covers the shops of 0.4.0. The node still looks for forwards that a lost state may have made.

**No fix is possible for a shop of two hubs.** Its settings and channels are exactly those of a server that was set up to forward between them, as 0.4.0's changelog says to do. One must forward and the other must not, so only its operator can say which it is.

**Cost.** A peer can no longer move money between its own channels through a server that has no other peer.

**Test.** `TestAShopOfOneHubForwardsNothing`, the shop in `TestOnlyAServerWithAReserveForwards`, and `TestOpenBugAShopOfTwoHubsForwardsBetweenThem` for the rest.
