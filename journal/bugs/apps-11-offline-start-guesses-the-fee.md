# apps-11: an offline `Start` forgets the market, and prices at 10 sat/vB as if it knew

**Found** by the model that tested apps: at a market of 60 sat/vB, `Withdraw all` succeeded offline at 10, and was unmined after 30 blocks.

**Cause.** The client stands in 10 sat/vB until it has an estimate, and nothing that prices asked whether a server had ever been asked.

**Fix.** After a start without a server, a new withdrawal or opening at the market's rate is `unavailable` until one has answered. A given rate, a fixed `chain.fees` and the repeat of a key work as before.
Storing the estimate was not chosen: a phone's may be weeks old.

**Cost.** An app that withdraws offline must give a rate or wait.

**The same elsewhere.** `BumpTransaction` at the market's rate used the guess too, and is refused likewise. The node's own claims cannot leave before a server answers, and are raised from then on.
A server that answers and has no estimate is [field-5](field-5-no-fee-estimate.md).

**Tests.** `TestAnOfflineStartDoesNotGuessTheMarketsRate`, and `offline_start_guesses_the_fee.py`.
