# census-6: a repeated `CreateInvoice` warns of an invoice that it does not return

**Found by** the model that checked a record of clients' requests, by reading. A test then reproduced it.

**How it showed.** An invoice that names no channel lost its warning once a channel had opened. One whose channel had closed got none if another was open, and one that was paid was said to be unpayable.

**Cause.** The warning was that of the new invoice that each call writes, which a repeat throws away.

**Fix.** A repeat's warning goes by the stored invoice: its status, and the channels that it names.

**Test.** `TestARepeatWarnsOfTheInvoiceThatItReturns`.
