# pledge-6: a resumed wallet kept a finished payment pending for 460 blocks

Found by the model that judged a record of calls against the promises.

**How it showed.** The vault had the payment as pending, and the lost phone had finished it. After the hub's proof it read `pending`, and every retry got `no_answer`.

**Cause.** A review doubted a pending payment only if the disk had been found stale at the start.

**Fix.** It also does so in a run that began on a copy, or [unconfirmed](../unconfirmed-states.md), and answers the calls that wait. A result that comes later still counts.

**Test.** `TestAPayerThatResumesAtAnyRecordDeniesNoPayment`.

**What was tried first.** Doubting every pending payment at any proof. That also made `unknown` a payment that is truly under way, after an override of another shard or a snapshot of a whole host, which two older tests rule out.
So after a restore that left no sign, a payment still reads `pending` until the close decides it. That is late, and not wrong (`TestOpenBugAPaymentStaysPendingAfterARestoreWithNoSign`).

**The lists.** Until the hub had answered, `GetPayment` gave a failure as `unknown`, while the lists and the history still said `failed`. All three now go through one function (`payments/shown.go`), and a filter by status goes by what is shown.
See `TestAFailureThatTheLostPhoneMayHaveRetriedIsUnknownUntilTheHubAgrees`.
