# wallet-8: two payers of one first invoice leave a paid channel "unpaid"

**Found** by the models that tested the wallet and checked the record. The phone was paid, the hub showed half the fee as owed, and then charged the whole fee again or closed the channel.

**Cause.** All parts of a hash counted as one payment, and shared the fee. The payee claimed only the first. A resale forgot what had been paid.

**Fix.** A payment is the parts up to the order's amount, and later ones wait their turn. A channel records what has been paid for it, and a resale charges the rest.

**After an upgrade.** A channel that 5e3de31 left half paid for has no such record, but that release did book each part of the fee. A resale adds up those rows (`shard.resell`).
It does not do so at the upgrade, since 5e3de31 may have sold the channel again, and what is owed plus what was paid is then more than its price.

**Cost.** None.

**Tests.** `TestTwoPayersOfOneFirstInvoicePayForOneChannel`, `TestAChannelThatIsHalfPaidForCostsTheOtherHalf`, and with the released program `TestAChannelThatTheLastReleaseLeftHalfPaidForCostsTheOtherHalf`.
