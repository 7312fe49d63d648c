# unlisted-41: a channel with Core Lightning must carry no payments while it is spliced

**Found by** the authors, [against that program](../interop.md#splicing-a-busy-channel-with-core-lightning). It does not send a payment that it is given during a pause, and can report that as paid with the next one's preimage.

**Cause.** It queues updates while it is quiet, and never reads the queue. Nothing of that reaches the wire.

## Given up

A pause in which it has queued a payment looks to us just like one in which it has not, and only a new connection clears its queue. So the one cure is to hang up after every splice with such a peer. We built that, and ran it three times.
Core Lightning then failed the payment of the pause, and the one after the splice was not paid either. `TestCLNLocksABusyChannel` also failed each time, with a command refused as retryable.
That harms every splice, and still does not carry the payment, so it was not kept. To wait for a quiet moment before our `stfu` had been tried earlier, and did not help.

**Test.** `TestOpenBugCLNLosesAPaymentThatItIsGivenDuringASplice`, which needs Core Lightning.
