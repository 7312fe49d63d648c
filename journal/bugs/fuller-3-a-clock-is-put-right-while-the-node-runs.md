# fuller-3: a clock that is put right while the node runs leaves new invoices refused

**Found by** the model that attacked the fix of glazier-5. A phone was restored with a clock 25 hours fast, which was put right in the same run. New invoices were refused as `outcome_unknown` until a restart.

**Cause.** The restore's date still had its monotonic reading, so Go compared those, and they never jump. The tests' clock had no such reading, and their phone was off whenever its clock changed.

**Fix.** One function, `setBackBehind`, says whether the clock has gone back, by the dates alone. The date of a halt had the same mistake, and uses it too.

**Test.** `TestAClockThatIsPutRightWhileTheNodeRunsRedatesARestore`, on a test clock that has a monotonic reading.
