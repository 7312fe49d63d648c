# network-4, network-5, servers-5: transactions that a server refuses

## A close ran toward a ban

**How it showed.** A light phone force-closed while its splice had 12 candidates. A real ElectrumX refused 12 commitments in each block, at 100 units each. It forgives 600 in ten minutes, and bans at 10,000.

**Options.**

- *Offer only the commitments whose funding the server lists.* That leaves the children of the peer's commitments, and claims that are refused for their fee or a conflict. A hub that floods the funding script could also keep a commitment from ever being offered.
- *One allowance for every broadcast.* A peer that makes many claims fail could then hold up a penalty.
- *An allowance only for what will probably be refused.* This was built, in `electrum/refusals.go`. The other two were only reasoned about.

A transaction is doubted if the server seems to lack a parent, or refused the last one that had the same first input. The first kind may use 500 units and the second 2,000, and both earn half a unit a second.
Everything else goes at once, and its refusals are charged. What waits for a parent goes out as soon as a pass lists that. The debt is kept in `allowances.cache`, since an app may start for each block.
Only a server that meters its clients is treated so. `internal/onchain` is unchanged, and sees a held transaction as refused.

On the real ElectrumX, the refusals in five blocks went from 12 in each to 12, 1, 1, 1 and 1. A first version had 22 in the first block, since it took a candidate that had just been accepted and then replaced for one that the server had.

**Left.** The memory of refusals lasts for one run, so each run tries every claim once whose parents the server has.

**Tests.** `refusals_test.go`.

## A child waited a block

Bitcoin Core 31 with `-privatebroadcast` accepts a commitment before it has it in its mempool, so it refused the CPFP child for a missing input. `chain/broadcast.go` now sets such a child aside for up to 2 minutes after
its parent was accepted, until the server shows the parent. This was shown on a mock, by `TestAChildFollowsAParentThatIsBroadcastPrivately`.

That brought funds-2 back. A parent that the mempool evicted within those 2 minutes still counted as on its way, so its child was set aside and never sent with it as a package. The server's latest verdict on the parent now decides (`TestAChildCarriesBackAParentThatWasJustEvicted`).
A parent also seemed missing while a rival in the mempool spent its output, since `gettxout` hides such an output. A refused child was then retried for 2 minutes with no verdict. In the scene of claims-1 one was mined that way, too late to help, for 199,670 sat.
The client now asks for the parent itself (`TestAChildDoesNotWaitForAParentWhoseOutputARivalSpends`).
A child of an evicted parent that had not been sent again still waited out the 2 minutes (roll-23). That the server lacks a parent does not tell an eviction from a private broadcast, so the client keeps up to 32 MB of accepted transactions, and sends the parent once more (`TestAChildCarriesBackAnEvictedParentThatWasNotSentAgain`).
