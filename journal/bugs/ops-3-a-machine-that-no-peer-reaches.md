# ops-3: a machine whose address for peers is down keeps its leads, and its phones are sent to it for ever

**Found by** the model that tested the operator's tools.

**How it showed.** One machine's public address was cut while its mesh was sound. A third of the phones could not pay for 90 s, and the cluster said that it was settled.

**Cause.** Nothing looked at whether a redirected peer arrives.

**Fix** (`replica/arrivals.go`). Each report lists the machines that its sender has just sent peers to. One that is listed and has seen no handshake for 5 s asks the others to call at its address. If there is still none
10 s later it is unfit, and its leads move. Any handshake clears that, and the others go on calling until then. A full machine is excused.

**Tests.** `TestAMachineThatNoPeerReachesGivesUpItsLeads`, `TestAKnockIsAnArrival`.

**Cost.** Nothing while peers arrive. If the machines cannot call each other's public addresses, a stranger who ignores a redirect can make an idle machine unfit until its next caller.

**Considered.** Calling alone would condemn every machine of such a hub. Counting redirects alone would let any stranger move leads, and could never clear a machine that leads nothing.

**Left.** An address that the machines reach and the peers do not.
