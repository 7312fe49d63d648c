# A phone that starts without a network

## The problem

`phone.Start` failed if the chain server did not answer, and otherwise waited for every missed block. So an app could show no balance on a train, and none for minutes after a holiday.

## Options

Only the last was built.

| Option | |
| --- | --- |
| Read the store without starting the groups | A second way to work out every balance, and a second start when the network comes |
| Remember the last tip, and start from it as if it were current | The node would take payments on a chain that it cannot see, until the first call failed |
| **Start blind, with a tip of zero** | Chosen. A server that is silent, and one that is behind the node's own records, were both known states already |

Blocks went before every other event, so that nothing acts on a coin or channel that is already spent. Calls that only read now pass them, after half a second: most starts
have a few blocks to read, and should not flash an old balance first. The answer says that it is stale. A hub still waits, since its callers are programs that act on what they read.

A first start that is offline has no height to begin from. To begin at the tip of its first contact would miss a coin sent to an address that it gave out meanwhile, so it reads from the first block. A slow network must not cost that much, so only a first start waits 20 s.

## Phrases

The node's seed is 32 bytes, which is what a phrase of 24 words encodes. To use those bytes directly would let any seed be shown as words, but would leave out the passphrase and the
shorter phrases that people have. So the seed is cut from BIP 39's own output. No node's keys change.
