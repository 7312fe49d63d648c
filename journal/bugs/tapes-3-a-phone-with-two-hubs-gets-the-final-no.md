# tapes-3: a phone with two hubs gets the final `no_route` while the hub that it needs is offline

**Open.** Found by the model that tested the clients and recorded their calls, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/tapes-3.py`, which `TestOpenBugScripts/tapes-3` plays.

**Rank 3.** It takes a dropped link, or just plain use: an app that pays as soon as it has started. No money is lost, but the key can never pay.

**Steps.** A phone has a channel to hub A, which has a routing peer, and one to a second hub that has no route to the payee. It pays an invoice beyond A, which works. Its link to A then drops for a moment, and it pays another. Once the link is back it repeats the key.

**Promise.** internals/payments.md, on a phone with several hubs: "If it needs a channel that is offline or still opening, it fails as `peer_offline`", and "When routes fail in different ways, a retryable failure is the one reported". `no_route` means that "no route exists within the limits" (N1, P4, A5).

**Got.** `no_route` ("hub ... knows no route to the payee"), which is final, and the same again for that key with both hubs online. It failed in 3 runs of 3. With no second hub the first answer is retryable, and the retry pays (the control). The example wallet uses the invoice's hash as its key, so it can never pay that invoice.

With no fault at all, a payment just after a start got the same `no_route` in 3 tries of 3, when A was 0.2 s further away than the other hub. That breaks M9 too. `firstContact.pending` (`internal/groups/shard/firstcontact.go`) ends the wait as soon as any one channel is online.

**Cause.** `payer.Trampolines` (`internal/protocol/payer/choose.go`) drops its `offline` error as soon as any other hub gives a way. `errHubAway` (`internal/protocol/payments/multipart.go`) speaks only if the online channels lack the funds. So the order has no retryable failure, and the other hub's `no_route` is the most useful one. `PlanBlinded` calls the same function. By the code, a second hub that is over the fee limit does the same.

**Lead for a fix.** Keep `peer_offline` as the order's `Failure` whenever a hub with enough of our money was left out for being away, so that it outranks any final failure of the others.
