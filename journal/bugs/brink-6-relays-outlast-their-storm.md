# brink-6: relays outlasted the storm that made them

**Found by** the model that tested the hub at its limits, as a lead.

**How it showed.** One storm left 266 relayed peers on a machine, which took 532 of its 967 spare descriptors for good.

**Cause.** A peer that comes back from a crowded leader looks like one that cannot reach it. Nothing ever tried the direct way again.

**Fix.** Such a relay ends with a redirect after 30 to 60 s, which peers of 0.6.0 follow. One that comes back from that is relayed at once, and for eight times as long.

**Tests.** `TestARelayEndsWithAnotherTryAtTheLeader` and `TestAPeerThatComesBackFromItsRelayIsRelayedAtOnceAndForLonger`.

**Cost.** A peer that really is walled off reconnects after about a minute, 6 minutes and 50 minutes, and then every 4 to 9 hours.
