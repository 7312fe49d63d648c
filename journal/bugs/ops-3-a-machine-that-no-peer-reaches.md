# ops-3: a machine whose address for peers is down keeps its leads, and its phones are sent to it for ever

**Found by** the model that tested the operator's tools.

**How it showed.** One machine's public address was cut while its mesh was sound. A third of the phones could not pay for 90 s, and the cluster said that it was settled.

**Cause.** Nothing looked at whether a redirected peer arrives.

**Fix** (`replica/arrivals.go`). Each report lists the machines that its sender has just sent peers to. One that is listed and has seen no handshake for 5 s asks the others to call at its address. If there is still none
10 s later it is unfit, and its leads move. Any handshake clears that, and the others go on calling until then. A full machine is excused.

**Tests.** `TestAMachineThatNoPeerReachesGivesUpItsLeads`, `TestAKnockIsAnArrival`.

**Cost.** Nothing while peers arrive. If the machines cannot call each other's public addresses, a stranger who ignores a redirect can make an idle machine unfit until its next caller.

**Considered.** Calling alone would condemn every machine of such a hub. Counting redirects alone would let any stranger move leads, and could never clear a machine that leads nothing.

## An address that the machines reach and the peers do not

The first fix left this, and it is the usual shape of a firewall's mistake: the machines' calls got through and cleared the suspicion.

**Fix** (`peer/stranded.go`). A peer that comes back a third time to be sent to one address, 5 s or more after the first, is relayed as a standard peer is. That needs nothing of the
phone, so earlier releases gain too, and it also serves a single phone behind a firewall of its own. A relay takes three sockets, so a large hub cannot serve a machine's whole share that way:
a machine with 64 such links and no direct one is unfit until a peer reaches it.

Strangers can make up those 64, but only for a machine that has no direct link at all, and so no peer to disturb.

**A wrong first version** counted redirects alone. A phone that doubts a slow leader also keeps asking the others, and would have been moved to a relay in the middle of an overload.
The leader refuses the relay while the peer has a direct link.

**Tests.** `TestAPhoneThatCannotReachItsLeaderIsRelayed`, `TestAPhoneThatOnlyDoubtsItsLinkIsNotRelayed`, `TestOnlyAPeerThatKeepsComingBackIsStranded`, `TestAMachineThatIsReachedOnlyByRelaysIsBypassedUntilAPeerComes`.
With the relay taken out, all but the third fail. `TestAMachineThatNoPeerReachesGivesUpItsLeads` fails with the first fix out.

**Cost.** Such a phone connects after 5 s, or about 8 s if its packets are dropped, and has one more hop. A machine starts 200 such relays a second at most, and remembers up to 32,768 redirects.
