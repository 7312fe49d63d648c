# ploys-2: a phone that holds a payment through a slow rise loses it

**Found by** the model that tried to break the fixes of feints. A phone with coins held 800,000 sat under 480 cheap outputs, while the market climbed from 2 to 60 sat/vB. It had no alarm. The app then settled, and the payer took the money back.

**Cause.** The early close for unsettled payments was only for nodes that forward.

**Fix** (`channel/rise.go`). A phone has the alarm and the close too. It counts only what it receives.

**Test.** `TestAPhoneThatHoldsAPaymentClosesBeforeARisePricesThatOut`.

**Cost.** An honest phone closes if it holds over 200,000 sat through 6 such blocks. Cancelling its held invoices would spare the channel, and was not built for want of time.

## Given up

A phone that was off during the rise, or has restarted and not heard its peer since, only has the alarm: it must not publish from a disk that may be old. Its app can still settle. Cancelling would mend that too.
`TestOpenBugARestartedPhoneHoldsAPaymentThroughARise`.
