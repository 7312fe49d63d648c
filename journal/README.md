# Journal

One file for each design decision: the problem, what was tried, the numbers, and what we got wrong. It is history, and is
not kept current; [the manual](../README.md#manual) is.

| Topic | Files |
| --- | --- |
| Start here | [What we measure](main-job.md), [the baseline commit](baseline.md), [what found the bugs](what-found-the-bugs.md), [what the fixes cost](cost-of-the-fixes.md) |
| Protocol | [Settlements](settlement-protocol.md), [a channel's state](channel-state.md), [forwarding](forwarding.md), [the chain and the wallet](chain.md), [closing](onchain.md), [caveats that were wrong answers](caveats.md) |
| Money on chain | [Agreeing after a close](agreeing.md), [a phone with no coin](no-coin.md), [only the seed](only-the-seed.md), [seeing the chain](seeing-the-chain.md), [deadlines after a gap](deadlines-after-a-gap.md), [nonces](nonces.md) |
| Phones | [Connected is not awake](awake.md), [members that sleep](sleeping-members.md), [which splices to accept](splice-admission.md), [updates that cross](crossing-updates.md) |
| The channel's code | [What it stores](what-a-channel-stores.md), [a splice as one value](splice-value.md), [words and types](words-and-types.md) |
| Cluster | [Storage](storage.md), [restarting on an old disk](restart-rule.md), [changing machines](membership.md), [the front door](front-door.md), [silent machines](silent-machines.md), [busy workers](busy-workers.md), [overload](overload.md), [one down and another restarts](one-down-another-restarts.md), [hung disks](hung-disks.md), [missing data](missing-data.md), [upgrades](upgrades.md) |
| Speed | [Overview](speed.md), [the curve](curve.md) and [its AVX2 lanes](curve-avx2.md), [when to sign](when-to-sign.md), [onions](onions.md), [sockets](sockets.md), [an idle node](idle.md), [a quiet hub](quiet-hub.md), [letters](letters.md), [hashing and garbage](hashing-and-garbage.md), [pings](pings.md), [copies](copies.md), [overwriting the log](overwriting-the-log.md) |
| Interfaces | [The API](api.md), [what its callers hold](api-bounds.md), [operators and wallets](operators.md) |
| Checks | [The hazards](hazards.md), [the simulator](simulator.md) and [its deadlines](simulating-deadlines.md), [the lab](lab.md), [its many hosts](many-hosts.md), [its hub as shipped](lab-as-it-ships.md), [its suspended phones](suspending-phones.md), [the outside check](independent-check.md), [other implementations](interop.md), [the sources](sources.md) |
| Checks of the checks | [Can the tests fail?](breaking-it.md), [flaky tests](flaky-tests.md), [reviews of changed tests](test-changes.md) |
