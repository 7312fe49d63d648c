# prism-2: an offer with a long description served two payers in ten seconds

Found by the model that tested the fixes of offers, on the real programs. It came with the fix of [bolts-8](bolts-8-a-stranger-makes-a-phone-upload-a-gigabyte-an-hour.md), and was never released.

**How it showed.** Of eight payments at once, two failed after 30 s. 0.6.0 paid them all.

**Cause.** A description of 130 characters makes each invoice need the large onion. Only two of those fit the burst, and the rest were dropped. The payers all asked again at the same moment, so the link was idle in between.

**Fix.** A reply waits up to 10 s for its turn. Each offer's payers are a sender of their own, so a flood at one offer leaves room for another's large invoices. A large reply has no copy by a second route.
An onion of a size in between would serve ten times as many, but BOLT 4 advises against other sizes, and it was not tried.

**Test.** `TestLargeInvoicesWaitForTheirTurn` and `TestLargeInvoicesForOneOfferLeaveRoomForThoseOfAnother`.

**Cost.** Under a flood, up to 10 s of replies wait in the wallet's memory: about 6 MB. Such an offer still serves only one payer in 2.3 s, which is all that the hub has ever read.
