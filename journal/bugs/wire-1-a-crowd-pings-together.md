# wire-1: a crowd that connected together pings together

**Found by** the model that tested the hub at its limits, as a lead of [brink-1](brink-1-redials-keep-a-hub-down.md).

**How it showed.** 6,000 peers sent 3,600 pings in one second and under 100 in the next ones. On a card that was two thirds used on average, that began a collapse with no fault, in two runs of six.

**Cause.** Every idle peer pinged after exactly 10 s of quiet.

**Fix.** Each wait is shortened at random, by less as the link grows older. [The design](../quieter-phones.md) has the options, and the other ways in which a phone now sends less. Phones of 0.6.0 still ping in step.

**Test.** `TestACrowdThatConnectedTogetherDoesNotPingTogether`. The scene with no fault was not run again with this fix alone.

**Cost.** A link pings about 10% more often in its first minute, and 3% more after that.
