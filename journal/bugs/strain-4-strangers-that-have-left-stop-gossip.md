# strain-4: strangers that have left stop all gossip

**Found by** the model that tested strain. 16,000 strangers each sent one query and hung up, and the hub learned no channel for minutes.

**Cause.** Each link reserved its answer in the machine's one limiter. A cancelled reservation is not refunded while later ones stand behind it, so the debt had no bound.

**Fix.** Links queue for the limiter, and only the first has a reservation (`sharedOutput`). Routing peers have a limiter of their own.

**Cost.** A machine may send twice as much gossip at once, half to each kind of peer.

**Test.** `TestStrangersThatHaveLeftHoldUpNoGossip`.
