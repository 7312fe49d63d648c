# known-11: one source can take all the links, and eight all the handshakes

**Known** from the manual's limits, and shown by the model that tested under stress: `stress/k11_one_source_fills_the_hub.py`. Beside 1,088 idle links from one address, a phone cannot connect.

**Cause.** `Manager.accept` refused every caller at the bound on sockets, whoever held them, and a link with no channel was kept for as long as it answered pings. Callers
waited for a handshake in one line, so eight sources that each stayed within their share made it 24 s long.

**Fix.** A shard vouches for a link whose peer has a channel on chain, or is dialled. A leader passes that on to the machine that relays the peer. A full machine admits a caller by closing a socket of the
source with the most that are not vouched for: its oldest stranger, or else its newest caller (`peer/guests.go`). Strangers do not count toward a machine's being full, so they move no leads.
In the line the sources take turns, and a full line drops from its largest (`peer/acceptqueue.go`).

**Not chosen.** A cap for each address shuts out honest phones behind one carrier, also when there is room. Closing the oldest caller would, in a storm of honest peers, close each just before its turn.

**Tests.** `TestStrangersKeepNobodyFromAFullMachine` on the real programs, which fails if the shard does not vouch. `TestAFullMachineClosesItsOldestStrangerForACaller`, `TestTheSourceWithTheMostGivesWay` and
`TestAFullMachineClosesTheRelayOfAStrangerAndNotOfACustomer` fail if no room is made. `TestSourcesTakeTurnsInTheLine`. The script passes.

**Cost.** On a full machine a peer with no channel may lose its link, and dials again. A relayed link gets one or two more messages at its start.

**What it does not do.** Sources are all that tells callers apart before a handshake. A phone that shares its address with a flood, or a flood from thousands of addresses, is a matter for the network.
