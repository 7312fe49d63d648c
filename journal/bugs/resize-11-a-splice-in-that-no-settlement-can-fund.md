# resize-11: a hub accepted a splice-in that no settlement could fund

**Found by** the model that tested resizing. It waited for 144 blocks with a false reason, and failed.

**Cause.** Admission left out the 10,000 sat that a settlement keeps as change.

**Fix.** Admission, and the test of whether a refusal may pass, include it.

**Test.** `TestAHubAdmitsNoSpliceInThatLeavesItsSettlementNoChange`.
