# closes-8: a phone with no coin loses paid invoices once its commitment needs over 1,020 signatures

**Found** by the model that tested closes: with 483 payments in and 300 out, 245 paid invoices were taken back.

**Cause.** Past 1,020 the smallest HTLCs lose their prepaid signature, while the phone judged them by the fee in `update_add_htlc`.

**Fix.** `channel/signatures.go`. Counting the signatures that there are would not do: the peer can add larger HTLCs after it has a preimage, and push a paid one out. So room is kept for all that we accept from it, which leaves 54 for our own.
With more of ours in flight, the phone takes no more than the 100,000 sat that it takes on trust anyway; with more than that coming in, it offers no more. Both refusals are `busy`. No message changes, so it holds against any peer.

**Test.** `TestAPhoneWithNoCoinHasRoomForTheSignaturesOfItsClaims`. The tester's script waits for all 783 payments to be held, which is the state that is unsafe.

**Cost.** A node with no reserve cannot be that busy in both directions at once. Keeping a reserve lifts the limit.

The test was later seen to fail with the fix taken out.
