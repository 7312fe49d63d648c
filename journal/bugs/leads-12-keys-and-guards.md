# leads-12: `--key ""` pays twice, a failed key pays after a pruning, and capacity is sold without the token

**Found** by the model that tried other testers' leads. Its fourth case, a new label that hides a lost log, belongs to the store.

**Cause.** An empty flag was taken for none. Pruning marked only successes. The token guarded the quote, and a request for capacity needs no quote.

**Fix.** An empty `--key` is refused. Pruning keeps a final failure under its key. The hub stores which token each peer that has a channel last showed, and refuses a purchase from one that has not
shown the present one. Released phones ask for the price before each purchase, so the wire is unchanged.

**Cost.** A record for each final failure stays for good.

**Tests.** `TestAnEmptyKeyIsRefused`, `TestAFinalFailureOutlastsAPruning`, `TestCapacityIsSoldOnlyToAPeerThatHasShownTheToken`.
