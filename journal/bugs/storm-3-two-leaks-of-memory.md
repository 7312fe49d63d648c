# storm-3: a departed peer keeps its connection, and an unsigned HTLC its closed channel

Both were found by models that reviewed 3576d47a, one in a heap profile and one by reading.

**The connection.** A channel's session lies inside the channel, and `Disconnect` cleared only the pointer to it. So the dead link stayed in memory with its socket and timers,
about 2 kB for each peer that had left. A closing channel that had yet to hear from its peer, and one that was sitting out a refused message, kept theirs too.
`Disconnect` cannot clear the session, because its callers may still be using it. The next `Advance` does. `TestAChannelKeepsNothingOfAConnectionThatHasEnded` holds a weak pointer to the link.

**The HTLC.** An incoming HTLC that expires with no answer is noted as a possible loss, until the switch says how its forward ended. That was also done for one which the peer had
never signed. The switch never hears of such an HTLC, so the note stayed, and the channel was still loaded 2,300 blocks after its close. The note now needs the same
condition as the wait for the switch. `TestAnExpiredHTLCThatWasNeverSignedLetsItsChannelBeArchived` fails without that.
