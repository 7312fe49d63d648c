# glazier-5: a clock that is put right in two steps leaves new invoices refused

**Found by** the model that attacked this release's last fixes. A phone was restored from its seed with a clock 25 hours fast. Its date was put right, and later its hour. A new invoice was then refused as `outcome_unknown`.

**Cause.** The fix of mason-1 corrected the restore's date only once.

**Fix.** It is corrected whenever the clock goes back behind the last correction. The first block after the restore still bounds it, so the date is too early only if both are wrong.

**Test.** `TestAClockThatIsPutRightInTwoStepsRedatesARestoreTwice`.
