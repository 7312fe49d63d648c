# roll-2: a retried offer was paid twice after a restore

Found by the model that read the journal and the manual, and as [bolts-1](bolts-1-a-restored-payer-pays-an-offer-twice.md) and [pledge-8](pledge-8-a-restored-phone-pays-an-offer-twice.md) by two others.

**How it showed.** A phone paid an offer, was restored from an earlier backup, and repeated the call with its key and no history. The issuer was paid twice.

**Cause.** The key's binding, which had the first invoice, was lost, and the issuer gave a new one. It is [stale-3](stale-3-a-retry-after-a-restore-pays-twice.md) again.

**Fix.** The payer refuses the key, as stale-3's last section describes. That holds for an issuer of any implementation.

That rule leaves out a wallet from its seed, an override, a restore that goes unnoticed, and payers of 0.6.0. So a spliced issuer also takes only one payment for each request (`invoices/offered.go`).
The first half of an invoice's preimage is a tag of the request, as a keysend's is, and the tag is stored once the invoice is paid. A repeated request is then refused in set words, which the payer gives as `outcome_unknown`, and a payer of 0.6.0 as `rejected`.
Storing the tag when a payment arrives was rejected, since a stranger could fill the disk with payments that never complete. So two invoices of one request can both be paid if parts of both have arrived before either is whole.
It costs the issuer a row of 26 bytes for each receipt. An invoice that 0.6.0 gave out stays payable for its hour.

**Tests.** `TestAPaymentToAnAddressThatIsRetriedAfterARecoveryGetsNoSecondInvoice` and `TestAKeyWithNoHistoryIsUnknownUntilTheRetriesHaveEnded`. An offer's key is bound by the same code as an address's.
For the issuer, see `TestOneRequestForAnOfferIsPaidOnce` and `TestAnOfferThatItsIssuerCallsPaidDoesNotReadAsFailed`.
