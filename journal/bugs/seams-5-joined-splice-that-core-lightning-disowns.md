# seams-5: one cut closes the channel if we have joined Core Lightning's splice-in

**Found by** the model that tested the fixes of splices and closes. Core Lightning failed the channel at the next payment, as in links-8.

**Cause.** A splice that it disowns was kept only if it carried no request of ours.

**Fix** (`standardSplice.peerAborts`). It is kept either way. We never sign its inputs, so the request is taken from it, and is queued again.

**Test.** `TestASpliceThatCoreLightningDisownsIsKeptWithoutOurRequest`, and the finder's script with Core Lightning. **Cost.** A splice-out's amount cannot be sent until a bump has replaced the candidate, even if the request is cancelled.
