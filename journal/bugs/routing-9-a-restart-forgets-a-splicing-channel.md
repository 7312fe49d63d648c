# routing-9: a restart forgets a public channel that is being spliced

**Found by** the model that tested routing. After a restart, a payee whose channel was between a splice and its announcement was `no_route`.

**Cause.** The height of a funding's spend was not saved, and a spend of unknown height removes a channel at once.

**Fix.** The record of an announcement carries that height, to the file and the other machines, from format 8 on. A channel that is spent while the node is off still goes at once: a long absence would otherwise bring back every channel that had closed meanwhile.

**Test.** `TestARestartKeepsAChannelThatMayBeSplicing`.
