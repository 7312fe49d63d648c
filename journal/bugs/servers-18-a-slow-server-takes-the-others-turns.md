# servers-18: the hub's server slowed the honest one until a short run saw nothing

Found by the model that tested chain servers.

**How it showed.** With 80 dust payments to a funding's script, and a hub's server that took 2 s for each download, no run of 30 s reached the revoked commitment.

**Cause.** Sessions take turns at downloading, to spare each other the bytes. One turn was bounded by 2 s, but their number was not.

**Fix.** A server waits 2 s for the others in all, and earns that back twenty times more slowly. Never waiting would have had every server send every header at each start.

**Test.** `TestAServerThatIsSlowInItsTurnsSlowsNoOther`.

**Cost.** On a slow link, a long download can now be made from two servers.
