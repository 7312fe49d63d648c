# ci-2: a far node never learns of a public channel

**Found by** one run of `TestFarNodesLearnOfChannelsThroughFaults` on a busy host. We reproduced it once in 30 cases on 0.4.0, with lnd's logs. Starving the test of CPU did not bring it about.

**How it showed.** A connection was cut just after lnd had read the hub's `announcement_signatures`, and lnd dropped them. It never completed the channel's announcement, so its other peers never heard of it.

**Cause.** On the next connection lnd asks again by repeating its own signatures. It sends those by another queue, and here they overtook its `channel_reestablish`. The hub noted the request, and then overwrote it with that message's flag, which lnd never sets.
We had first suspected lnd's filter on gossip's timestamps.

**Fix.** `channel_reestablish` can add a request, and no longer clears one. A channel that 0.4.0 left so is announced at its next connection.

**Test.** `TestSignaturesThatAreRepeatedBeforeTheReestablishAreAnswered`. We have no logs of the first failure, and so cannot show that it had the same cause, though both of its cases cut the link at that moment.
