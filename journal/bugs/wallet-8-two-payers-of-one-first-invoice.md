# wallet-8: two payers of one first invoice leave a paid channel "unpaid"

**Found** by the models that tested the wallet and checked the record. The phone was paid, the hub showed half the fee as owed, and then charged the whole fee again or closed the channel.

**Cause.** All parts of a hash counted as one payment, and shared the fee. The payee claimed only the first. A resale forgot what had been paid.

**Fix.** A payment is the parts up to the order's amount, and later ones wait their turn. A channel records what has been paid for it, and a resale charges the rest.

**Left** by an earlier release, and in the known issues. A channel that 5e3de31 left half paid for has no such record, so its next order still pays a whole fee.

**Cost.** None.

**Tests.** `TestTwoPayersOfOneFirstInvoicePayForOneChannel`, `TestAChannelThatIsHalfPaidForCostsTheOtherHalf`.
