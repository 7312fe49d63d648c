# links-3: in a spike an invoice that buys a channel gets none, and is busy at every try

**Found by** the model that tested the links with other nodes, at 150 sat/vB.

**Cause.** The phone ordered a channel because its old one could not pay the market. The hub judged that one by its balance alone, and sent the payment there.

**Fix.** The hub asks the same question as the phone (`PeerMayRefuse`), and opens a channel.

**Test.** `TestAnOrderGetsAChannelIfTheOldOneCannotPayTheMarket`. **Cost.** None: the phone has agreed to the fee.
