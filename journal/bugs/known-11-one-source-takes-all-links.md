# known-11: one source can take all the links, and eight all the handshakes

**Known** from the manual's limits, and shown by the model that tested under stress: `stress/k11_one_source_fills_the_hub.py`. Beside 1,088 idle links from one address, a phone cannot connect.

**Cause.** `Manager.accept` refuses every caller at the bound on sockets, whoever holds them, and a link with no channel is kept for as long as it answers pings.

**Open.** No fix was tried, for lack of time.

**A lead.** A cap for each address would shut out honest phones behind one carrier or proxy. Instead the shard could tell each link whether its peer has a funded channel, and a full machine could close the oldest
link without one, from the source that holds most of those, to admit a caller. Relayed links need the same on the machine that was called.
