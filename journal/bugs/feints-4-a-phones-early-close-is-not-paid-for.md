# feints-4: a phone that has coins closes early, and does not pay for it

**Found by** the model that tried to break the fixes of ruses. A phone was paid 380,000 sat under 480 outputs. It closed at 12 sat/vB in a slow rise, the close was never mined, and its peer took the payment back.

**Cause.** The fix of [ruses-7](ruses-7-an-early-close-is-over-its-own-limit.md) was for nodes with a reserve, but any node closes early for settled payments.

**Fix** (`races` in `onchain/publish.go`). It holds for a phone too, but for what a settlement lacks, which closes no phone early.

**Test.** `TestAPhoneWithACoinPaysForItsEarlyClose`. The finder's script passes.

**Cost.** Such a phone may pay most of a payment for a close that a spike's end would have made cheap.
