# grit-9: `spliced vault set` hung when the store failed

Found by the model that tested misbehaving storage. With a flipped bit in a block that it reads, the command ran for minutes and printed nothing.

**Cause.** It waited for the Shipper and not for the Host, and ignored `--timeout`.

**Fix.** It ends with the Host's error, also with `--accept-risk`, and heeds `--timeout`. That costs nothing.

**Test.** `TestAChangeOfVaultEndsWhenTheStoreFails`.
