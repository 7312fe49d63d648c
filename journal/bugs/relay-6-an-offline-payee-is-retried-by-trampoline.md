# relay-6: a payment to an offline peer of the hub is retried at the trampoline price

**Found** by `TestLNDBusyLinkIsCut`, once. A phone paid 10,000 msat more than the forwarding fee.

**Cause.** lnd's hint names its channel by the real short channel id, so the phone cannot tell that it is private. When the hub answered that the payee was offline, the phone asked the same hub
for a trampoline payment. If the link was back by then, the hub used the same channel and kept the higher price.

**Fix.** If every hint is a channel between a hub and the payee, `peer_offline` is not retried through that hub. The caller retries, at the forwarding fee.
A payee that stays away from the hub, and could be reached through the network, must then write a new invoice. A channel that lacks the funds still leads to a trampoline payment.

**Test.** `TestAPeerOfTheHubThatIsOfflineIsNotRetriedAtTheTrampolinePrice`.
