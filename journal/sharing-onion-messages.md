# Sharing the rates of onion messages

Onion messages cost their sender nothing. In 0.6.0 each link had a rate for what came in, and only the mailbox had one for what went out.
Testers filled a phone's link by its node id (448 MB an hour), had it upload 309 kB a second in large invoices, and stopped its offers with three requests a second.

**The rule.** Every message is charged to the link that bears it, at the rate at which the peer reads, in `Messenger.deliver`. The sender is only used to share that rate.

## Sharing a rate

A bound alone turns a flood into a denial: with 200 messages a second for a rate of 10, an honest one has a chance of 5%.

| Option | Verdict |
| --- | --- |
| A queue for each sender, served by turns | Exact, but each link needs a timer and memory for its queues, and an honest message waits behind one of each of 20 strangers: 2 s |
| A fixed part for each sender | A lone shop's customers would get a part of a rate that nobody else uses, and node ids are free |
| **A floor in the bucket that rises with the sender's recent usage** | Chosen. Under a flood the bucket stays at the flooders' floor, and a quieter sender passes at once. It takes two numbers for each sender, and no queue |

A stranger can be quiet under a new name for each message, so all strangers have a higher floor than any other sender. Only the chosen option was built.

A message may overdraw the bucket. Otherwise one of 23 units would never find room beside a flood of small ones. The burst is 75 so that it stays within the reader's 100 even then.

## In a cluster

A rate on each machine would send a wallet five times what it reads, and it would drop honest messages at random. A fifth of the rate on each would starve a shop whose payers all come through one routing peer.
So the message goes to the machine that has the link, with a label that names its sender and any standing order.

## Questions about routes

The suggested fix was to hand a reply to the hub with no question. A hub cannot add hops to a finished onion, so it would have had to build the onion, and so read the invoice.
The question stays. It counted as ten messages because it takes a search, but that is a cost to the machine and not to the link, so it is now charged as ten only to the machine's shared rate.

## What is left

Everything that comes through one routing peer is one sender, so a flood from the network competes with the honest payers behind the same peer. Only that peer can tell them apart.
