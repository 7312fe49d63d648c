# routing-9: a restart forgets a public channel that is being spliced

**Found by** the model that tested routing. After a restart, a payee whose channel was between a splice and its announcement was `no_route`.

**Cause.** The height of a funding's spend was not saved, and a spend of unknown height removes a channel at once.

**Fix.** A second record of the announcement carries that height, to the file and the other machines, from format 8 on. A first version moved the one record instead, and the real programs showed that the updates then came before their channel and were lost. A channel that is spent while the node is off still goes at once: a long absence would otherwise bring back every channel that had closed meanwhile.

**Test.** `TestARestartKeepsAChannelThatMayBeSplicing`.
