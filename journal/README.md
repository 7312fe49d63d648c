# Journal

One file for each design decision: the problem, what was tried, the numbers, and what we got wrong. It is history, and is
not kept current; [the manual](../README.md#manual) is.

| Topic | Files |
| --- | --- |
| Start here | [What we measure](main-job.md), [the baseline commit](baseline.md), [what found the bugs](what-found-the-bugs.md) |
| Protocol | [Settlements](settlement-protocol.md), [a channel's state](channel-state.md), [forwarding](forwarding.md), [the chain and the wallet](chain.md), [closing](onchain.md), [caveats that were wrong answers](caveats.md) |
| Cluster | [Storage](storage.md), [restarting on an old disk](restart-rule.md), [changing machines](membership.md), [the front door](front-door.md), [silent machines](silent-machines.md), [busy workers](busy-workers.md), [overload](overload.md) |
| Speed | [Overview](speed.md), [the curve](curve.md), [when to sign](when-to-sign.md), [onions](onions.md), [sockets](sockets.md), [an idle node](idle.md) |
| Interfaces | [The API](api.md), [operators and wallets](operators.md) |
| Checks | [The hazards](hazards.md), [the simulator](simulator.md), [the lab](lab.md) and [its many hosts](many-hosts.md), [the outside check](independent-check.md), [other implementations](interop.md), [the sources](sources.md) |
| Checks of the checks | [Can the tests fail?](breaking-it.md), [flaky tests](flaky-tests.md), [reviews of changed tests](test-changes.md) |
