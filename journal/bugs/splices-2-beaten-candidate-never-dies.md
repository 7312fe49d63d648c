# splices-2: a beaten candidate never dies at the hub

**Found by** the model that tested splices.

**How it showed.** A block reached the shard's chain server 1.5 s before the coordinator's. A replacement that was drafted meanwhile stayed alive at the hub for good, and held the phone's coin and its close.

**Cause.** The shard began to watch the draft after it had read the block that beat it.

**Fix** (`channel/missedspend.go`). The shard looks up the inputs of each candidate that a later block leaves out, once, and again after a reorg or a failover. That also mends channels that are stuck already: one that 5e3de31 had left so was freed a few blocks after the upgrade.

A false death would be worse than the bug, so two things must hold. The shard is past the height at which the coordinator saw the inputs, which the order carries. And the channel's own funding is unspent in the same answer,
so the candidate is not the spender. The conflict is dated two blocks on, in case the answer was from a block not yet read.

The coordinator had the same gap after a failover to a server that is behind. It ignores a look-up from below the height that it has read.

**Wrong guess.** I meant to match the answer to the source's tip. But an answer may be newer than that tip, and is after known-9. Refusing a draft from a coordinator that is behind, as was suggested, starves when blocks come fast.
My first version also let any channel of the transaction ask, once. One that was in the winner learnt nothing from the answer, and used up the others' turn. The script has its two members on different shards, and passed.

**Tests.** `TestACandidateDiesOfABlockThatItsShardHasMissed`, `TestALookUpFromPastTheTipKillsNoCandidate`. **Cost.** One look-up for each shard of a settlement that misses a block.
