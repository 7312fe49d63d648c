# lone-1: a phone knows only the address of a dead machine

**No fix is possible.** A phone learns a hub's addresses from the hub. If every machine that it knows has gone before it next connects, nothing can tell it of the others. No money is lost while it keeps watching the chain.
See `TestOpenBugAPhoneCannotFindMachinesThatWereAddedWhileItWasAway`.

**Not built:** having the lone hub announce the new addresses at `cluster add`, before its restart. That would reach only the phones that are connected just then, and those reconnect within seconds anyway.
A cure needs a source other than the hub, and a DNS name is already one.
The phone has had no byte from anybody who knows the new addresses since they were chosen. So it is in the same state whichever they are, and no rule can dial the right one.

**Narrowed in 0.6.0.** A hub tells every phone the DNS names in `peer.announce`, also while it has one machine, and mainnet's `init --hub` asks for one. The bug remains for a hub that declines.
