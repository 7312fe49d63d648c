# relay-3: one offline or drained routing peer fails a payment for good

Found by reading, and shown with lnd and Core Lightning. A search blamed the hub's own channels only if all of them together could not send the amount. When just the peer that led to the payee
was offline or drained, the answer was `no_route`, which an idempotency key repeats even after that peer is back.

The search now notes when it reaches a routing peer that lacks room, and fails as retryable. A relay still first looks for a dearer route through the other peers.
See `TestAPaymentWaitsForTheOnlyRoutingPeerThatLeadsToItsPayee` and `TestARelayIsRepricedWhileItsCheapRoutingPeerIsAway`.
