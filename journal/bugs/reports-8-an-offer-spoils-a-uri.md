# reports-8: a BOLT 12 offer in `lightning=` makes a URI unpayable

**Found by** the model that replayed other projects' reports.

**Cause.** The first `lightning` value was taken for the invoice.

**Fix.** An offer there is passed over. An invoice that is present but faulty still fails the whole URI, so that no payment goes on chain by surprise.

**Test.** `TestAnOfferInPlaceOfAnInvoiceIsPassedOver`.
