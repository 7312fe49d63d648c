# bolts-8: a stranger made a phone upload a gigabyte an hour

Found by the model that tested offers and addresses.

**How it showed.** Each invoice repeated the request's long note, and so needed the largest onion.

**Cause.** Nothing bounded what a wallet sent.

**Fix.** Every message is charged to the link that bears it, at the rate that the peer reads. Large invoices get only what small ones leave. [Sharing the rates of onion messages](../sharing-onion-messages.md) has the options.

**Test.** `TestAWalletSendsNoMoreInvoicesThanItsHubReadsAndTheSmallOnesFirst`.

**Cost.** During such a flood an honest invoice that needs the large onion is mostly dropped, as it was at the hub before. A flood still costs a running wallet up to 14 kB a second each way.
