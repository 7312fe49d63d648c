# tapes-1: one dead node in the network makes offers unpayable, while invoices go round it

**Open.** Found by the model that tested the clients and recorded their calls, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/tapes-1.py`, which `TestOpenBugScripts/tapes-1` plays.

**Rank 4.** It takes one ordinary fault at a node that is neither end's hub. No money is lost.

**Steps.** Five spliced hubs form A - B - (C or D) - E. A phone of A has paid an offer of a wallet at E. One of C and D is killed. The phone pays an invoice of that wallet, and then the offer again, repeating the key for a minute.

**Promise.** OF4: a wallet's offer can be paid any number of times. OF3 and internals/network.md give `unavailable` only after "three routes", and say "It tries three routes or paths, 10 s apart".

**Got.** The invoice is paid in 0.1 s by the other branch. The offer fails as `unavailable` ("no answer has come") after 30 s, at every retry, if the dead node is the one that the search prefers. That held in 2 runs of 2, for the phone and for hub A itself, and the control passes.
By the code it lasts until a neighbour disables its channel, which a spliced one does after 20 minutes, and for good if the node is up and drops onion messages.

A second case needs only the hub's own routing peer. A phone of B asks 2, 5 or 8 s after C or D has died, and fails after 30 s, though B knows a live route (4 of 4; at 0.3 s and at 12 s it was paid). Its next retry works.

**Cause.** `Graph.MessageRoutes` (`internal/network/route/messages.go`) gives one shortest route for each routing peer, always the same one, and learns nothing from silence. So a hub with one routing peer has one route, and with several they can all meet at the dead node. `routesTo` (`internal/network/messenger/routes.go`) fills the list with the "direct" way, which is dropped at once. So the three tries are that route twice and nothing once.
In the second case the hub moves the dead peer to the end of the list after `offlineRoomFor` (10 s), just as `Request` goes from rank 0 to rank 1. Both tries then take the dead peer, and the third is the direct way.

**Lead for a fix.** Search for routes that share no middle node with the earlier ones, also behind one peer. Have `Request` skip the routes that it has tried, and not go by rank. Leave out a direct way that has no link on any machine, and routes whose first peer is offline. This is not street-1, since every node here forwards onion messages, but its dialling would also help.
