# oath-3: a member robs a hub that has taken a live settlement for dead

**Found by** the model that played a dishonest peer, on the real programs.

**How it showed.** After [hops-1](hops-1-a-stale-block-kills-a-live-settlement.md), a member agreed that the candidate was dead, paid, had the settlement mined, and published a revoked commitment on it. The hub punished nothing, and halted as a stale backup.

**Cause.** The false death of hops-1. Once both ends have announced it, the candidate is forgotten.

**Fix.** That of hops-1: a candidate is dropped only for a conflict that is three deep in blocks that we have read. One that 0.6.0 announced is not dropped until it has been checked.

The suggestion to punish any revoked commitment on an unknown funding was not built. It would not help a restored node: a splice that its state lacks was signed later, so every commitment on it has a number that this state has not revoked.
That leaves a candidate that 0.6.0 has already dropped, or a reorg of three blocks. The hub then sweeps its balance in that commitment, and halts.

**Tests.** Those of hops-1.

**Cost.** None.
