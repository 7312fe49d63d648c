# connectors-2: crossing payments force-close a channel with lnd, and stop one with Core Lightning

**Found by** the model that tested the connectors.

**How it showed.** The opener emptied its side while 20 small payments came the other way. lnd failed the channel, whichever end had opened it, and Core Lightning's channel process aborted.

**Cause.** We kept room only for a commitment that relays. Core Lightning wants the opener able to pay the agreed rate, and lnd wants its reserve left over as well.

**Fix.** As the opener we keep that much for every HTLC that the peer could add, and a new channel accepts one for each 20,000 sat, so that this is at most about 2% of it. Toward an opening lnd we have no more
HTLCs unacknowledged than its own fee buffer pays for, which is 8. Nothing names an implementation on the wire, so a peer with none of our features is `Foreign`, and one that also cannot splice is taken for lnd.

**Test.** `TestCrossingPaymentsLeaveTheOpenerWhatOtherNodesDemand`. `TestAFullChannelCanBeSpliced` moved to a pair of spliced nodes, since a foreign one no longer holds 483 each way.

**Cost.** A burst toward an lnd that opened its channel gets `busy` past 8 in a round trip. On a channel that we opened earlier, with a higher limit on HTLCs, up to 208,000 sat of our side cannot be sent.

**Considered.** Lowering the rate when a crossing happens would keep less back, but the peer has by then built our commitment at the old one.
