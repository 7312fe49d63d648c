# wakes-1: a hub on an old disk pays alone for forwards in flight

**Found** by the model that tested stops and restores. Both phones were spliced and present, and the hub ended 300,000 sat short in each of two scenes.

- *Younger.* The forward came after the copy. Its payer was refunded and its payee paid.
- *Moved.* The copy had the forward, and the payer's channel had one more payment since. The hub showed the payer the preimage and booked the forward's fee, and nobody ever spent the output.

**Cause.** The payer closes with a commitment that the disk lacks, and the hub knew no HTLC's script in such a one.

**Fix, for *moved*** (`onchain/recognise.go`, `channel/force.go`). A `channel_reestablish` that is ahead of the disk names the peer's current per-commitment point, and the Closer stores it.
In an unknown commitment it derives the scripts of its received HTLCs from that point, and claims each match as on any commitment of the peer's. A false point matches nothing.
If the peer's timeout wins, that is a `loss`. Offered HTLCs are left alone, since the lost state may have been paid for them.

**Tests.** `TestARestoredHubCollectsAForwardFromItsPayersNewerCommitment` fails without the fix. The others in `node_moved_test.go` guard a cancelled forward, a missed claim and a false point.

**Cost.** 33 bytes in such a close's state. No message has changed.

## Still open

None of these has been tried, for lack of time.

- *Younger*: `TestOpenBugAHubPaysAloneForAForwardThatIsYoungerThanItsDisk`. The hub has the point, and sees the preimage in the payee's claim (`Shown`). The script of a received HTLC needs only those two, so it could try each shown preimage
  on the unread outputs of every such close. That crosses channels and shards. It must also rule out a payer's second HTLC of that hash, which was never forwarded.
- The commitment is mined before the point is heard: `TestOpenBugAHubPaysAloneIfItsPayersNewerCommitmentIsMinedBeforeTheyMeet`. The Closer would have to keep the unread outputs' scripts and match them later,
  and the peer would have to send its numbers also after its close is 3 deep.
- The commitment is on a splice that the disk lacks. `findTheirs` could match the same scripts.
- A peer names a false point, or none that is its own. No fix is possible: only it knows the key.

In the last three the hub still shows the payer the preimage and books the forward, and the shortfall is only in the `close` row. It could enter a `loss` once the HTLC has expired with an unspent output of its amount (`mayBeUnread`),
but that output may be the peer's balance.
