# pledge-7: a resumed wallet cancelled a paid invoice

Found by the model that judged a record of calls against the promises.

**How it showed.** After an open restore with the hub out of reach, `CancelInvoice` answered `cancelled` for an invoice that the lost phone had been paid. It stayed so after the hub's proof.

**Cause.** Only new payments and invoices waited for the hub. And a review doubted an invoice that had expired on the stale disk, but not one that was cancelled there.

**Fix.** A state that is [unconfirmed](../unconfirmed-states.md) decides no invoice. And a review treats a cancelled invoice like an expired one, which covers a copy without a vault.

**Tests.** `TestAPayeeThatResumesAtAnyRecordDeniesNoPayment` and `TestAnInvoiceThatWasCancelledOnACopyIsUnknownOnceThatProvesStale`.

**Cost.** A cancellation has no date. So when a peer proves a disk stale, an invoice that was cancelled before the copy also becomes `unknown`, if that was in a later run than its making and it had not expired by the copy.
