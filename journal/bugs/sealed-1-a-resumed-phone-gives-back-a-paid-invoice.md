# sealed-1: a resumed phone gave back a paid invoice

Found by the model that tested the vault.

**How it showed.** A phone was lost just as it showed an invoice as paid, and was resumed after the invoice's expiry, or 20 blocks later. The hub agreed with the state, the phone failed the HTLC, and the hub kept 50,000 sat.

**Cause.** `update_fulfill_htlc` runs ahead of the vault, and moves no number in `channel_reestablish`. The new phone judged the HTLC afresh, by its own time and height.

**Fix.** See [the design](../unconfirmed-states.md). Nothing expires until the hub has confirmed the state and finished the HTLCs that it inherited, and those are judged without regard to the height or the fees.
A hold invoice's preimage now waits for the vault, since no earlier state has it.

**Tests.** `TestAPayeeThatResumesAtAnyRecordDeniesNoPayment` and `TestAnUnpaidInvoiceExpiresOnceTheHubAgrees`. The simulator has both rules (`resumed.go`). Without them `TestAResumedPhoneClaimsWhatTheLostOneHasShownThePreimageOf` fails, and so do five of the seeds of `TestPhonesWithVaultsKeepThePromises`.

**Cost.** Settling a hold invoice takes one round trip to the vault before the payer hears. A dishonest hub can have a resumed phone claim an HTLC that the lost phone would have refused, if that was arriving at the moment of the loss.
The list of awaited channels needs format 10. Money that a hub has kept in this way under 0.6.0 is in its export as a `gain`, and the wallet has no trace of it.
