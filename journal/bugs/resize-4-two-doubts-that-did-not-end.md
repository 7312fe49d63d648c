# resize-4, suspects-14, routing-8: doubts after a restart that did not end

**Found by** the models that tested resizing and routing, and the one that followed up leads.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| resize-4 | A crash just before `funding_signed` froze a first payment for 310 blocks | The phone named a channel that the hub had never stored, which might have carried the payment | A channel whose numbers show only the first commitments has carried none | `TestACrashJustBeforeFundingSignedFailsAFirstPaymentAtOnce` |
| suspects-14 | While blocks came in pairs, a doubted forward was never refunded | Each pair began a new grace period, and nothing looked again at its end | Whatever is put off says so, and is reconsidered | `TestBlocksInPairsDoNotPutOffTheRefundOfADoubtedForward` |
| routing-8 | An absent routing peer kept a payment `pending` for good | Only the doubts of forwards expired | The payment is `unknown` from its horizon, and `failed` once the peer has confirmed its channels | `TestAPaymentThatAnAbsentPeerKeepsInDoubtIsUnknownFromItsHorizon` |
| routing-8 | It kept a paid relay out of the history and the fees | A relay was recorded only when no doubt was left | One whose known parts have delivered everything is recorded at once, and any later part is a `loss` | `TestAPaidRelayIsRecordedOnceWhileAnotherRoutingPeerIsAway` |

**Wrong guess.** The report of suspects-14 suggested only noting the wait. Pairs that come over a minute apart would still have put the refund off, since the end of a grace period skipped a channel with no HTLC.

**Cost.** The early record of a relay needs format 8. The payment cannot be called failed sooner, because the absent peer may have been paid.
