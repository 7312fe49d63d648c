# seam-1: a restore left the invoice of a Lightning address open, and it was paid twice

Found by the model that tested the lists which 0.6.0's features were not added to.

**Cause.** A review walks the listing of invoices, and its doubt ended with that walk. An unpaid invoice that a payer has asked for is in no listing.

**Fix.** Such an invoice from before the restore is doubted whenever it is read (`Reviewer.MissedByWalk`), so a wallet that 0.6.0 has restored is covered too.
The listed ones are still doubted only during the walk. A lasting rule by date would also catch new invoices, if the clock is set back after the restore.

**Test.** `TestAnInvoiceThatNoListHasIsUnknownAfterARestore`. It costs nothing.
