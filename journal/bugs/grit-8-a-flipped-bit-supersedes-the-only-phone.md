# grit-8: a flipped bit told the only phone that another had taken over

Found by the model that tested misbehaving storage. One bit of the claim's id changed in `data/vault.json`. The phone was superseded, and stayed so once the file was put right.

**Cause.** The file had no checksum, and the journal of any other claim is dropped.

**Fix.** It has the checksum of the other small files, from the same code, and a start refuses it if that is wrong. A file of 0.6.0 gets one at the first start.

A phone whose file is *missing* still makes a new claim. It then finds [a state that it does not continue](sealed-16-a-wallet-is-superseded-by-its-predecessor.md), and `vault set --accept-risk` mends that. Putting the file back after such a start does not.

**Test.** `TestNoFlippedBitChangesAnEnrolment`. The fix costs nothing.
