# What a slot owns

## The problem

A shard's number was written into aliases, order ids, payment keys, letters and counts of answers. So a hub could never have more shards than it was founded with, and
[we had given up on splitting them](many-shards.md). This entry is about making every piece of a shard's state belong to something smaller. [The manual](../docs/internals/slots.md) has the result.

## How the source gives up slots

The target always builds a shard from its rows, as a new leader does. For the source we built two designs. The first is in commit 8f0f5af0.

| | Start the source again | Drop the moved slots from memory |
| --- | --- | --- |
| Code in the shard | None | About 150 lines, in ten places |
| Peers that reconnect, when half of a shard with 1,000 moves | 1,000 | 477 |
| The source's longest step, in three runs | 74, 113 and 72 ms | 22, 7 and 10 ms |

These were measured once with a throwaway test on the rig, whose store is in memory, on one core of a busy host. The count is exact and the times are rough. The target's longest step took 25 to 214 ms with either design.

We kept the second. With the first, giving one busy peer its own shard would disconnect all the others. The risk is that a service forgets to drop something and later acts on it, for example by failing a
parked payment that the new owner has delivered. Such an action also writes or deletes a row of a foreign slot, and that stops the process for as long as the move is open. A shard that searches
for lost channels still starts again, so the search needed no code for moving.

## Old aliases

An alias of format 6 names only a shard, while its channel must move with its peer.

| Option | Verdict |
| --- | --- |
| Give the alias a slot by its own bits, whose owner passes its letters on | Not built. About half of the forwards would take a second hop for good |
| Pin such peers to the slots of their aliases | Not built. Every machine would need a table of peers to route a connection |
| A table from alias to slot in every group | Kept. It takes 10 bytes an alias, and forwards search it only after the first move |

We expected to need a phase that waits until every group has every table. Mail keeps its order, so it is enough that a shard sends its table at its first start.

## Invoices with an idempotency key

The first plan was to derive the preimage from a salt stored with the key. But a restore to between the two records would then issue a preimage again that the payer's route has already seen.
So the preimage is still drawn until its hash has the same owner as the key, and only a later look-up needs a second call.

## Closes of lost channels

The first plan gave each payment key a slot, whose owner would search for it. That leaves money unclaimed: only a shard that has lost records searches at all, and it need not own the key's slot.
Now every searching shard looks for all the keys of its founding shards, and asks the other owners before it claims. A close that is found before its peer has returned the backup can end up on another shard than that peer,
which at first lost its HTLCs. Moving the stand-in would have meant a new alias for its ledger rows and wallet loans. It exchanges only three kinds of message with its peer, so those go by mail instead.

## What the tests found

`rig.SweepSplits` hands slots over at every turn of a scene. We removed 15 rules one at a time. Three removals went unnoticed at first, and their tests were tightened until they failed.

- A shard that had just restarted gave way on a lost close before it had looked at its own index, although it had the peer's backup.
- The strangers' pool believed the source's smaller report before it knew of the move, and could lend the moved HTLCs' room again. We found that by reading, and then wrote the test.
- Storing the block cursor at every tip, so that a merge could compare two, broke the rule that quiet blocks write nothing. It is now done only during a merge.
