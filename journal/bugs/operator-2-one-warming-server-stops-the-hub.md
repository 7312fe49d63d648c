# operator-2: after a power cut, one chain server that is warming up stops the whole hub

**Found by** the model that tested the operator's tools.

**How it showed.** No group had a leader for as long as one machine's server answered "Loading block index". That machine had no API, and the others showed it as fit.

**Cause.** A machine added its groups only once it had its chain server, and the others cannot restart without its reports.

**Fix** (`machine/machine.go`). A cluster's machine waits 5 s at most, and then starts blind. It reports, follows, and is unfit to lead. One whose server is down no longer exits. A wrong network or password that is
seen in those 5 s still stops it. The founders of a new hub do wait, since a group that began with no tip would read the whole chain.

**Test.** `TestAHubRestartsThoughOneMachineHasNoChainServer`.

**Cost.** A mistyped `chain.url` on such a machine shows as blindness, and not as a refusal to start.
