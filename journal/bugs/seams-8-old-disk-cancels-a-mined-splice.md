# seams-8: a node on an old disk reports a mined splice as cancelled or failed

**Found** as a lead by the model that tested the fixes of splices and closes, and reproduced on the rig. The disk was from between the two rounds of signing, and the peer was away.

**Cause.** A half-signed splice was withdrawn because our records had no signature of ours. Nothing asked the chain.

**Fix** (`standardSplice.withdrawable`). One that is in a block is not withdrawn. It locks when the peer returns.

**Test.** `TestAnOldDiskDoesNotWithdrawASpliceThatHasBeenMined`. **Cost.** None.

**Not covered.** By reading, such a disk can still withdraw a splice that is unmined after 36 blocks, and that may be mined later. No money is lost, but the status is wrong, as others are on an old disk (operator-4).
