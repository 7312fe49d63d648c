# network-2, network-3, network-7: a script that a server had not shown passed for an empty one

**How it showed.** A hub paid a channel's funding script past a server's limit, and published a revoked commitment of 996,530 sat. Behind a mock of Fulcrum the phone was current, not blind, and
punished nothing. Behind a mock of electrs every session ended at the subscription. On a real ElectrumX, a `server.ping` notification ended the look-up by outpoint.

**Cause.** The client knew one server's way of saying "too long". It took three phrases for that, any other refusal for a broken session, and any empty answer for the truth.

**Fix** (`electrum/unread.go`). No words are needed any more.

- Any refusal, or a `null` in place of a list, gives up that one script. One that is not about length is tried again in each block, four scripts at a time until one is refused again, since refusals cost.
- A history that lacks the transaction of a watched output is not whole if the server gives that transaction when asked. So is an empty one that has a status, or that used to be long.
- From such a server an empty list of a mark proves nothing, so the scan of whole blocks begins without waiting for a refusal.
- A notification that nobody asked for is ignored.

**Choices.** The study proposed to look for the *mined* transaction that made the output. The phone does not always know that it is mined: a hub can mine and flood a just-in-time funding while the phone is off.
Asking for the transaction needs no such knowledge. ElectrumX is not asked, since it charges 100 units for each one that it lacks, and never blanks a history.
The first version asked any other server about every candidate in every block. The scene of servers-6, with 16 candidates and a mock that meters under another name, then had 76 refusals and a cost of 8,308, and the phone did not punish.
So a transaction that has never been listed as mined now draws on an allowance of five misses. One that was once listed as mined, which `outputs.cache` remembers, is always asked for.
The cache of transactions must not answer, because it keeps a candidate that has been replaced. A server whose index trails its node's mempool can make the phone blind for those seconds, which is the safe side.

**The same kind, elsewhere.** `Outputs` called an output spent if its script was refused, and the wallet would give up a transaction on that word. It now says `Unknown`. `FirstUse` took a refused address for an unused one, and now returns height 1.

**Left.** Fulcrum's empty answer for a wallet address at which the phone knows no coin cannot be told from the truth. `docs/known-issues.md` has it. A flooded funding that the phone has never seen mined competes with other unlisted outputs for that allowance, in random order.

**Tests.** `unread_test.go` plays seven ways to answer, each with and without a flooded mark.
