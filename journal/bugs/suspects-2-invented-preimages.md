# suspects-2, claims-7: strangers' lists of invented preimages stall a hub

**Found by** the model that tested claims (claims-7), and the model that followed up other testers' leads (suspects-2).

**How it showed.** A stranger took the hub's signature on a cooperative close, added an HTLC on its next connection and published the close. The sound hub then believed its `paid_htlcs`, and sent 50,000 invented preimages to every shard. On a lone hub that had merely restarted, the same messages for a closed channel delayed payments by up to 17 s.

**Causes.**

- The Closer took any HTLC beside a cooperative close for proof that its state was old, even one that the node had never let in. The spend of a funding that a peer had only named opened the same door.
- Each entry of a list was compared with up to 2,400 stored ones, and the peer was charged nothing for a channel with no HTLCs.

**Fix.** The channel decides whether a cooperative close is from a lost state: it must have no record of negotiating one, or hold an HTLC that it had let in. It takes no testimony on a funding that it never saw. Testimony is indexed by id. A message to a closing channel counts as the work of its entries and of the stored testimony, and a peer pays for a list in time.

**Tests.** `TestAnHTLCAfterASignedCloseDoesNotMakeASoundHubStale` and `TestAPeerPaysInTimeForTheEntriesOfItsLists`.

**Cost.** An honest peer's lists are read at about 10,000 entries a second.
