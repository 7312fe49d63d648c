# sieve-3: one fast clock expires open invoices after a power cut

**Found by** the model that tested the fixes of the cluster. All three machines restarted, one of them two hours fast. It won some first elections, and expired 4 to 6 of 24 open invoices before it handed those leads over.

It has the cause, the fix and the test of [sieve-2](sieve-2-an-outvoted-clock-expires-invoices.md).
