# clients-9: the export books a deposit to the wrong address

**Found** by the models that tested clients and checked the record. Two payouts in one transaction were one row, at one of the addresses or at the hub's change.

**Cause.** A wallet transaction's row kept one script of ours, and the export gave it the whole sum.

**Fix.** The row lists what each address from `NewAddress` got, and the export enters each. Rows of format 5 have no such list, and read as before.

**Cost.** About 40 bytes for each address paid.

**Tests.** `TestEachAddressOfABatchHasItsOwnDeposit`.
