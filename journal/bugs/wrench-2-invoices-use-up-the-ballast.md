# wrench-2: invoices use up the ballast's room

**Found by** the model that tested the operator's tools, at eb38bdd9.

**How it showed.** A hub whose disks had filled once refused every payment, but went on making invoices. After 8,297 of them no machine could start.

**Cause.** Only new HTLCs asked whether the disk was low.

**Fix.** `NoRoom` is now the one answer for both, and a new invoice gets it. The repeat of an invoice is still answered.

**Test.** `TestANodeShortOfSpaceMakesNoInvoiceButRepeatsOne` failed without the fix. The tester's script holds, and so does its control.

**Cost.** None. A refused payment under a new key still stores its refusal and its audit record, since a refusal must be durable to be relied on. A client that goes on with new keys can therefore still fill that room, which is listed under full-disks.
