# lead: many timeouts of one close wait for a coin each

**Found** as a lead by the model that tested the core, and reproduced in the rig.

**How it showed.** Eight closes had 50 expired HTLCs each, all of different expiries. The last timeout was mined after 20 blocks with large coins in the wallet, and after 29 with only a reserve of 800,000 sat. The aim is 12.
One close with 60 took 11 blocks, which hid it at first.

**Cause.** Timeouts share a transaction only if they share a lock time. The wallet cut one piece for each close that it had refused, however many claims that had.

**Fix.** A need says how many more of its close's claims wait, and the wallet cuts for them all. If it has too little for pieces of the usual size, it cuts more and smaller ones. The same scenes take 5 and 14 blocks.

**Test.** `TestManyExpiriesThatFallDueAtOnceAreTakenBackInTime`.

**Cost.** A piece of twice its fee needs a second coin sooner, if the market rises.
