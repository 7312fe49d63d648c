# raft-2: one cut link between two machines hangs payments, and then loses them

**Found by** the models that tested replication and payments.

**How it showed.** Machines A and B could not reach each other, and both reached C. Every group kept its majority, so no lead moved. Letters between the shards that A and B led
had no way, and the hub lost a forward of 200,000 sat at its expiry.

**Cause.** A packet had one path.

**Fix** (`mesh/detour.go`). The echo that each link's receiver sends twice a second lists the machines that it has links to. While a link is down its packets go through the first
machine that lists the far end, for one hop. Raft, letters, calls and gossip all lie above this. It does not rest on gossip, which a busy worker could hold up.

An echo is sent only if bytes have come since the last, and an idle link sends a few. Before, a link that swallowed data and still carried echoes counted as up for ever.

A standard peer cannot be redirected, so the machine that it calls relays it to the leader. That goes through the third machine too.

The status and the alert stay with the direct link. Every machine says that the cluster is not settled, since the one in between must not be stopped.

**Tests.** `TestOneCutLinkStopsNoCallAndNoLetter`, one way and both; `TestAMessageGoesRoundALinkThatCarriesOnlyEchoes`; `TestAStandardPeerIsRelayedRoundACutLinkAndNoFurther`.

**Cost.** A cut that swallows packets stalls the two for 3 s. The machines' protocol changed.

**Considered.** Making one of the two unfit leaves its API's calls hanging. Passing on only letters fails, since a machine would not learn who leads.
