# upkeep-9: the alert on the reserve paged a hub that had its reserve

Found by the model that tested a hub's upkeep.

**How it showed.** With 40,000,000 sat deposited, the metric and the status page said that 0 were kept.

**Cause.** They counted only the coins that had been cut for the reserve, and the wallet cuts those only from change.

**Fix.** The census also counts the free money that the wallet keeps for the rest of the reserve.

**Test.** `TestACensusCountsTheReserveThatHasNoCoinsOfItsOwn`.

**Cost.** `GetBalance` still calls that money spendable, which is a part of upkeep-5.
