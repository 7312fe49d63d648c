# hops-8: a stale block makes the wallet give up a live transaction

**Found by** the model that fixed [hops-1](hops-1-a-stale-block-kills-a-live-settlement.md), by reading. It was shown on the virtual clock, and not on the real programs.

**How it showed.** A transaction had waited for 2,016 blocks, and one look-up of its inputs was answered from a block that the server then lost. The wallet forgot it and freed its coins, though it could still be mined,
and ours may be the only signed copy. In the same way a wallet that was restored from its seed stopped doubting a close that a reorg had undone, and called its balance complete.

**Cause.** Both acted for good on one answer. That can be from a block past the tip, or from a tip that a reorg then undoes.

**Fix** (`wallet/absence.go`). An input must be missing in every answer over the final depth. The first height is stored, since a phone may ask only once in a run.
The wallet begins to ask two blocks earlier, so a hopeless transaction goes when it did before. An adopted CPFP child still goes at the first answer, since it pays nobody.

**Tests.** `TestAnAnswerFromAStaleBlockGivesUpNoTransaction` and `TestAnAnswerFromAStaleBlockEndsNoDoubt` fail without the rule. `TestAWalletThatRestartsAtEveryBlockStillGivesUp` guards the stored height.

**Cost.** The doubt lasts two blocks longer. A cluster gives nothing up until it has been finalized.
