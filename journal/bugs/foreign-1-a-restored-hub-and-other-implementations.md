# foreign-1, foreign-2, foreign-5: a restored hub did not get what it needed from lnd and Core Lightning

**Found by** the model that tested against other implementations.

| Bug | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| foreign-1 | lnd had closed during the outage, and the hub lost a forward for want of its point | The hub let every other implementation speak first, and lnd speaks of a closed channel only when asked | While the point is lacking, the hub sends its numbers to a peer that does not splice, once in each block | `TestARestoredHubAsksASilentPeerForThePointOfItsClose` |
| foreign-2 | The hub lost every HTLC of a channel with Core Lightning | BOLT 2 asks only for a valid point in `channel_reestablish`, and Core Lightning sends an unrelated one | While such a channel has HTLCs, our backup with that peer has its current and next point | `TestARestoredHubFindsThePointOfAnotherImplementationInItsBackupWithThatPeer` |
| foreign-5 | lnd never closed if it had one signature that the backup lacked | It read our real numbers as a lost revocation | Those numbers get the same disowning as numbers that agree | `TestARestoredHubDisownsAChannelWhosePeerHasOneSignatureMore` |

A peer that is itself behind still gets the real numbers, so that it is not tempted to publish a revoked commitment.

**Not taken.** Core Lightning cannot be made to repeat the `revoke_and_ack` that had the point: it repeats only its last, which has the next one.

**Cost.** One `peer_storage` message for each commitment with HTLCs, to a peer of another implementation that offers storage. It needs format 8, because 0.4.0 could not read that backup.
