# marrow-2: a stranger's lookalike commitments stop a hub for minutes

**Found by** the model that tested the core, on the real programs.

**How it showed.** One block spent the 2,300 outputs of a transaction in the shape of a commitment, each beside a new output. A sound hub with 48 shards forwarded nothing for 51 s, and for 259 s with three such transactions.

**Cause.** For each of those spends, every shard's `stray.Index` unlinked and linked the whole commitment, and searched it for the output. It also walked a list that a stranger could fill with one script or hint.

**Fix** (`protocol/stray`). The index finds an output by its place, links only the new one, and keeps sets in place of lists. It ignores a transaction with more outputs than a commitment can have.
A touched row is still stored whole, which [the bound on the index](../bounding-strays.md) limits.

With the script that found it, the longest wait for a payment fell from 259 s to 0.3 s. With seven transactions of 966 outputs it is 0.6 s, or 8 s and 5 s of CPU while the bound is off, on three crowded cores.

**Tests.** `TestSecondStagesCostWorkInProportionToTheirNumber` and `TestATransactionWithMoreOutputsThanACommitmentIsNoStray`.

**Cost.** None.
