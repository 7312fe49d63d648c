# claims-3: a phone that was off for a week burnt half of its balance in a short spike

This also ends suspects-8 and claims-8. They were found by the models that tested claims and suspects.

**How it showed.** A sweep of 60,000 sat paid 30,000 sat, and the child of a cooperative close 46,978 sat (suspects-8), each in a spike of 6 blocks. A claim with 120 blocks left bid twice the estimate (claims-8).

**Cause.** The limit for no deadline doubled for each 144 blocks since the first sight of a dear market, or since the close was signed, whether or not the node had run. In claims-8 `lostAfter` took an HTLC that the commitment's owner had offered for one that we had.

**Fix.** Both limits count with `feebump.Dear`, in which a gap between two sightings is worth 18 blocks at most. It stores one more height, from format 8, which a phone has at once. `lostAfter` asks `timesOut`.

**Tests.** `TestTwoSpikesAWeekApartAreNoDearWeek`, `TestOneSpikeAfterAWeekOffDoesNotBumpACooperativeClose` and `TestAClaimWithMostOfItsWindowLeftPaysTheEstimate`.

**Cost.** In a market that really stays dear, the limit of a phone that runs once a day doubles every eight days, and not every day. Nothing is lost by that wait.
