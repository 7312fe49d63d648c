# prism-5: `pay all` uses up a link that answers once, and leaves out the comment

Found by the model that tested the fix of [street-4](street-4-pay-all-behind-a-providers-fee.md), which caused it.

**Cause.** The quote's sample invoice used up the link's kept terms, and a refusal of the sample ended the command.

**Fix.** A sample leaves the terms for the payment. If the payee refuses it, the quote is at the hub's price for anyone. Any failure of kept terms to bring an invoice now has them fetched again.

**Test.** `TestASampleLeavesALinksTermsForThePayment`.

**Cost.** A callback that gives only one invoice still refuses `all`, which 0.6.0 could pay. Name an amount there.
