# exposure-2, ruses-5: a restart puts off the close that a rise in fees calls for

**Found** by a model that read the fix of [wiles-2](wiles-2-a-parked-commitment-after-a-slow-rise.md), and shown in the rig. The model that played a dishonest peer found the second cause by itself, on the real programs.

**How it showed.** A silent payer left 800,000 sat in flight beside 480 small outputs, and fees rose. A hub that restarted or failed over every 4 blocks never closed.

**Cause.** There were two. The heights since which the close had been too dear, or an allowance outgrown, were not stored. And after any restart a hub of one machine waits for its peer to confirm its disk,
until a claim's last blocks. Waiting costs nothing for other claims, but here it is what the cheat wants. That also put off the early close of [money-3](money-3-a-payer-bloats-its-commitment-after-the-forward.md), 4 and 5.

**Fix** (`channel/rise.go`). The heights are stored. A node that keeps a reserve, and has no sign of a restore, waits only 2 blocks, as it does for a forward.

**Test.** `TestRestartsDoNotPutOffTheCloseOfABloatedChannel`. Three of its four cases fail without the fix. The fourth, a cluster with a settled payment, went by a stored height already.

**Cost.** A hub of one machine on a snapshot, with such a channel and a peer that stays away, publishes sooner than [known-4](known-4-an-old-disk-publishes.md) says. With a sign of a restore it still waits, and the rise can still price the close out.

## Given up

A phone that has settled, restarts, and then runs without a break waits too, unless the claims are an eighth of its balance: `TestOpenBugARestartedPhoneWaitsWhileARisePricesOutItsClose`.
A current disk and a snapshot hold the same bytes, and the silent peer is the only witness. Publishing from the snapshot forfeits over eight times what the close would save ([known-4](known-4-an-old-disk-publishes.md)), so no rule is right for both.
A payment that is still held is [no longer settled](ploys-2-a-phone-holds-through-a-rise.md) in that state.

**Later.** Between spliced nodes, [the claim window](../claim-window.md) keeps a delayed close from losing the payment.
