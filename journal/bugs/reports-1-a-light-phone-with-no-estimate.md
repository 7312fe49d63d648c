# reports-1: a light phone was robbed if its server had no fee estimate

This also ends hunches-2, reports-2 and servers-9. They were found by the models that tried other projects' bug reports, hunches and chain servers.

**How it showed.** With no estimate, or a low one, a phone that ran once a day offered the same penalty 14 times, and the cheat succeeded. A coinless phone settled a payment whose prepaid claim could not be mined (hunches-2).
A withdrawal paid 42,225 sat where the market asked 282, by the estimate of a server that had stopped estimating (reports-2) or had stalled (servers-9).

**Cause.** A bid rose only in the last eight blocks before its deadline, which a daily run misses. An estimate had no age on a light phone, and no height anywhere.

**Fix.** See [evidence for fees](../evidence-for-fees.md). A sleeper's raises are spread over its whole window. An estimate ends three blocks after its server's tip. A phone refuses a payment whose prepaid claim it cannot price.

**Tests.** `TestADailyRunPunishesWhateverItsEstimate`, `TestACoinlessPhoneRefusesAPaymentWhoseClaimMayNotBeMined`, `TestACloseDoesNotWaitForAServerThatHasNoEstimate`, `TestAStalledFallbackLendsNoEstimate`,
`TestAnEstimateDoesNotOutliveItsBlocks`, and those of `electrum/fees_test.go`.

**Cost.** A light phone whose independent servers have no estimate takes no payment, and must name its feerates. One independent server that estimates far too much stops payments to it too.

**A wrong guess.** The first version spared the raises to a node that "stays". An app in the foreground counts as one, and would have been robbed as before.
