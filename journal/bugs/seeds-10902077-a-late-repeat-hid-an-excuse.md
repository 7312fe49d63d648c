# seeds-10902077: a late repeat hid the excuse for a small HTLC

**Found by** the model that shortened the payment path, in `splicelab sim --corner any --seed 10902077` at 25dbb392: "was claimed, and then taken back".

**How it showed.** A payer closed its channel while the hub was down, and took back a plain HTLC of 369 sat that the hub had settled. A claim costs 283 sat at the lowest feerate, and a node makes none that costs over half. That is a stated limit, and the invoice rightly read `reversed`.

**Cause.** The checker, as in 0.6.0. It has this excuse, and looks for a dear block between the payment's order and the HTLC's deadline. But each repeat moved the order's height. The payer repeated the payment at 413, after the expiry at 401, which left no blocks to look at.

**Fix.** The span begins at the last order that was not after the deadline. Nothing changes for a payment that has no later order. With this change the seed passes at 25dbb392. `leg.outbid` and `losses.go` read the same height, and were left as they are, since no seed has failed by them.

**Test.** `TestARepeatAfterAnHTLCsDeadlineDoesNotDateIt`.
