# hops-1: a stale block makes a hub disown a live settlement

**Found by** the model that tested forwards amid settlements, on the real programs.

**How it showed.** The hub's server had a replacement in a block that it then lost, just as a shard looked up the first transaction's inputs. The hub announced that one dead, ignored it when it was mined, and could never close the channel: it got 0 of 800,031 sat.

**Cause.** One answer, from a block that the shard never read, became a stored conflict two blocks later. Only a reorg that the shard read could take it back. A fate that was set then hid the transaction itself.

**Fix.** The rule is in `channel/base/lookups.go`. The depth of the channel's own funding dates each answer. A missing input counts only as of the block that the shard has read, and is a conflict only if it is missing again two blocks later. A block that holds the transaction overrules any conflict.

A hub also checks each stored conflict once after a start, and neither announces nor drops that candidate until then. If it lives, the hub requires the member's signatures again, and locks it once it has them.
Payments under 0.6.0 may have left it with none. As the opener it then repeats its feerate, so that the member signs at once. Otherwise the next payment does it. Meanwhile the channel has an alarm.
A channel that 0.6.0 has already force-closed in that state stays closed, and needs the member's commitment.

On the real programs, a hub of 0.6.0 was left so by the script that found this, and upgraded. It locked the settlement, and closed alone for 795,874 sat, as in the control.

A flag from the chain client that an answer is ahead would have served for the first rule, but every source and test double would have had to set it.

**Tests.** `TestAnAnswerFromAStaleBlockKillsNoCandidate`, `TestABlockOverrulesTheDeathOfACandidate` and `TestAHubMendsACandidateThatTheLastReleaseTookForDead`.

**Cost.** Three look-ups for a spend that a shard has missed, where there was one, and one after a failover for each transaction that is dead and still held.
