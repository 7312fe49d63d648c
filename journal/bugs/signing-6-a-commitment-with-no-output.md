# signing-6: a commitment with no output was accepted

**Found by** the model that tested signing.

**How it showed.** The opener of a small channel raised the fee until both balances were under the dust limit. The node revoked for a commitment with no output, which is not a valid transaction.

**Cause.** `checkRelays` asked only whether the commitment paid enough.

**Fix.** It also asks for one output on every funding.

**Test.** `TestACommitmentMustHaveAnOutput`.

**Cost.** None.
