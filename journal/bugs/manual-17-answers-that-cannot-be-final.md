# manual-17, unlisted-17: answers that cannot be final

**Found by** the models that read the manual against the code and listed the journal's open remarks. No fix is possible for either. This also ends the rest of unlisted-40.

**manual-17: a `paid` invoice becomes `unknown` or `reversed`.** A payee sends a preimage, hears nothing more, and the channel closes with the HTLC as dust, or with a claim that is never mined.
In one history the payer read the preimage, and its payment has `succeeded`. In the other the message was lost, and the payment has `failed`. The payee's disk, its connections and the chain are the same in both.
So `paid` is false in one and `reversed` in the other, and only `unknown` is true. It ends when a spliced peer says which, or when a block decides. Release 0.3.0 said `reversed`, which was a wrong answer.

An invoice could instead stay `open` until the payer has signed for the claim. But the payer has `succeeded` from the preimage on, and may never sign. Its invoice would then be `open` for days, though it has a proof of payment.
The manual of 0.4.0 also promises that an invoice is `paid` once it is claimed, and `SettleInvoice` answers so while the payer is offline.

**What a merchant can be told** is when the doubt has ended: `final`, once every part's removal is irrevocable or its claim is 3 deep, on a confirmed funding. It is worked out when asked, from the channels, and nothing is stored.
A stored flag with an event was the other design. It costs every received payment a write and, on a hub, a letter, and a second `paid` event would make a shop that follows 0.5.0's manual deliver twice.
The price is that a merchant polls. `TestAPaidInvoiceIsFinalOnlyOnceNoCloseCanChangeIt` has the three ways in which it ends.

**unlisted-17: the invoice is `reversed` while the payer has `succeeded`.** The payee's late claim and the hub's timeout are both signed and unmined when the hub's incoming HTLC is about to expire.
The hub must then collect from the payer or let it fail, and a miner chooses afterwards. If it collects and the timeout is mined, the invoice is `reversed`. If it does not and the claim is mined, a payment that `failed` has paid its invoice, at the hub's cost.
The two histories are the same up to that choice. The hub takes the side on which it holds the money, and so can [pay it back](known-2-collected-and-taken-back.md), which makes the invoice `paid` again.

**Test.** `TestOpenBugAPaidInvoiceBecomesUnknownWithNoRestore` and `TestOpenBugAnInvoiceIsReversedThoughItsPayerHasSucceeded`.
