# seam-6: a restored wallet's history called its whole balance a fee

Found by the model that tested where the features meet.

**How it showed.** A close to an address had an amount of 0 and a fee of 500,000 sat.

**Cause.** A close counted as its fee all that it could not find.

**Fix.** Its fee is the export's. See [one ledger](../one-ledger.md).

**Test.** `TestARestoredHistoryDoesNotCallItsBalanceAFee`.

**Cost.** None.
