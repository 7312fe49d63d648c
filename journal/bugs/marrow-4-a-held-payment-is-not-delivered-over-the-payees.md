# marrow-4: a held payment is not delivered over the payee's other channel, if its own is force-closed during the hold

**Open.** Found by the model that tested the core, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/marrow-4.py`, which `TestOpenBugScripts/marrow-4` plays.

**Rank 4.** Plain use, in a window of 20 s. This is the last lead of bugs-0.6/hops/README.md.

**Steps.** A phone has two channels with its hub, and an invoice that names the first. It is offline when the payment comes, so the hub holds that. After 2 s the hub force-closes the first channel. A second later the phone is back, and its other channel is online with room.

**Promise.** The hub "forwards the payment when the peer connects", and uses "any other open channel to that peer, even if the hinted one has closed" (docs/internals/payments.md; F2, F5).

**Got.** The payer waits for the whole 20 s, and is told `peer_offline` of a payee that has been online for 17 s. No money moves. It failed in 2 of 2 runs. The control succeeds after 3.2 s, and so did one run with a cooperative close.

**Cause.** `parking.park` (internal/groups/shard/park.go) ties the payment to one channel. `releaseParked` skips a channel that is not online, and releases for each other channel only the payments that are tied to it. `expireParked` then refuses the payment without offering it again.

**Fix.** When any channel of the peer is online and awake, also release the payments whose own channel is no longer open, under their hinted alias. Let a hold that runs out be offered once more if the peer is connected.
