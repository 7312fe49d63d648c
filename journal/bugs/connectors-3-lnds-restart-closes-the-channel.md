# connectors-3: a clean restart of lnd makes the hub force-close

**Found by** the model that tested the connectors.

**How it showed.** SIGTERM to lnd under load made it send `error` "internal error", and the hub published its commitment.

**Cause.** Every `error` was an order to close. lnd sends that one for its own passing faults.

**Fix.** Exactly that text ends only the connection (`Channel.PeerErred`). If it comes again before a commitment has been taken, it is paced and alarmed as any dispute is. Deadlines run on as before.

**Test.** `TestLNDsInternalErrorClosesNothing`. **Cost.** A channel that lnd really cannot use stays open, with an alarm, until one operator closes it.

**Wrong first.** Each such error counted toward the dispute, so a few quick restarts kept the channel offline for minutes.
