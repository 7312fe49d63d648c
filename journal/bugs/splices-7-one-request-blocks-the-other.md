# splices-7: one end's hindered request blocks the other's

**Found by** the model that tested splices.

**How it showed.** A phone that waited for a lower fee kept the hub's splice-in out until that failed. A request of the hub's that the phone's settings ruled out kept the phone's out for 144 blocks.

**Cause.** A member can only decline a whole roll call, and the hub took that for a refusal of its own request.

**Fix** (`hubSplice.callForOne`). After a refused call that held both, or an answer that the hub refuses, the hub calls with its own alone, and then with the member's alone. A refusal by settings fails the hub's at once.
Members of earlier releases need no change.

The first try called for ever, by way of the rule that calls again for a member's newer request. That rule had the same loop for a purchase that waits behind the hub's own request, which is mended too.

**Test.** `TestNeitherEndsRequestBlocksTheOthers`. **Cost.** Up to two more round trips in the roll call.
