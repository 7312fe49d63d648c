# seam-2: a new price stranded every queued purchase of capacity

Found in 0.6.0 by the model that tested how the features of 0.6.0 meet, on the real programs.

**How it showed.** After a reload the purchase stayed `queued` with no reason, and after a restart it failed.

**Cause.** The hub judged the request against today's terms each time that it looked.

**Fix.** It judges the price and the size once, when the request comes, and stores the verdict. It tells the member if a purchase stops being due for another reason.

**Test.** `TestAQueuedPurchaseKeepsItsPrice`.

**Cost.** A field of format 10. A request that 0.6.0 queued is still held to the present terms. A purchase still waits while its price would not pay the hub's part of the fee.
