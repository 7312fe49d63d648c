# tapes-2: a phone's first HTLC for an offer beyond its hub was always refused

Found by the model that tested the clients and recorded their calls.

**How it showed.** The hub named a longer delta, so the payment did not go on if the app had closed, and a small one cost more.

**Cause.** A path's delta has the payee's own in it, and all of it came out of the trampoline's 576 blocks.

**Fix.** The phone adds the longest path's delta to the price's, up to 72 blocks short of the limit on an HTLC's expiry.

**Test.** `TestATrampolinesFirstHTLCAllowsForThePathsDelta`, and the script `internal/lab/openbugs/scripts/testdata/tapes-2.py`.

**Cost.** A stuck payment ties up the money for that much longer.
