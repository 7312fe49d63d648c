# clients-5: a payment that ends after a period's end is in no dated export

**Found by** the model that tested clients.

**How it showed.** A payment that was held or retried over a boundary was in neither period's export, and the second opened below where the first had closed.
A channel with a push, signed in one period and mined in the next, did the same to its accepter.

**Cause.** Both rows appeared when they took effect, but bore an earlier date: the key's first attempt, and the signing. Pruning folded a payment into the day of its first attempt too.

**Fix.** The export and pruning date a payment by `Ended`. A channel notes when it reads its funding's block, and keeps that date if it reads the same height again.
The dates of receipts, losses, gains, opening fees, splices, sweeps and closes were read for the same mistake. A `forwarding` row bears the start of its hour, and a pruned one that of its day,
so a period whose end splits one of those can still change.

**Tests.** `TestAPaymentIsBookedWhenItSucceeds`, `TestAPushIsBookedWhenItsFundingIsMined`.

**Cost.** None. Payments and opens that format 5 finished keep their dates, since no other was stored.
