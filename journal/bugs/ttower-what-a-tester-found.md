# What a tester of the tower found

## Strangers' input was ranked before it was checked

**Junk claims.** Anybody who knows a mask could leave claims on its commitments. The tower offered them all, ranked by the output's amount, and 79,680 of them pushed a real penalty out of the chain client's outbox.
It now reads one claim for each output and channel, and only if that has the output's script and few signature checks. Penalties go first. The service waits for verdicts, 1,024 at a time.

We rejected one offer for each outpoint. The cheat can sign a spend of its own HTLC that is valid and not yet final, and would displace the phone's claim with that.

The first cure ran each claim's script. The tester then mined outputs with 100 signature checks each, and two tokens held the tower's lock for over 75 s. Running scripts had gained nothing anyway,
since a registrant can sign valid claims on its own outputs that no node relays. What bounds junk is its count, and the cost of each.

**True rumours.** A tower could name 4,096 mined transactions of no concern, and a light phone proved each before it read another block. A rumour now names the output that it spends. The phone asks only about a watched output
whose history is lacking, and any other transaction counts as false. A height from long before the channel is dropped.

## The upload waited for things that did not matter

- **The vault.** A silent one held every Update, and so also its timeout. An Update now waits only for the disk. The tower can then be one secret ahead of a sealed state, if a late revocation arrives. So the revocation that a phone is awaiting no longer counts as a sign of an old disk.
- **An earlier failure.** The backoff held news too. It now holds only repeats, and the end of a run replaces a call that has hung for 3 s.
- **A wait that nobody made.** An orderly stop flushes the client, after the peers' connections have ended.
- **The next payment's 2 s.** An Update without claims erased the stored ones. A tower that has any now gets the new set at once.

## The room for claims went to the wrong ones

The 48 slots were filled by commitment, the phone's own first. So 48 equal parts left none on the payer's. The payer's commitments now come first, a payment's claims stay together, and ladders shorten until 100 fit.
Past that the channel is not guarded, and has an alarm.

That bounds the loss and does not end it. Room for all would be hundreds of HTLCs on two commitments of 16 fundings, which is megabytes for each channel. Holding preimages back until there is room would end it, and is not built.

## Smaller ones

- The payout was the first change address, which is in the wallet's own funding transactions. It is now the last that every wallet watches, and the wallet skips it.
- A channel took a use of the token before it was funded, so a peer could use the token up.
- With the budget spent, a gift that the operator had missed was never raised again.
- One lookalike's spends could fill a report.
