# forwards-2: one claim collects twice

Fixed since, with [recorder-3](recorder-3-lost-forwards-were-matched-by-hash.md). With real processes, a hub that had paid out 25,000 sat collected that and another 90,000, in 2 runs of 2.
It collected only the right HTLC when its backup had the payee's channel.

A claim that may have paid an opening fee matches any larger incoming HTLC. `takeClaim` records that guess in `PartOf`, and still gives the claim to an HTLC of the right amount that is found later.
[The manual](../../docs/internals/recovery.md#htlcs-in-flight) promises one incoming HTLC for each outgoing one. A restored hub cannot trust its settings, so this also happens on one that has never sold a channel.

Refusing the second match would keep the count, but would charge the wrong payer and refund the right one. A fix needs the opening fee, which the payee could report.
