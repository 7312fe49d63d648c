# wallet-15: a reorg leaves a chain that is too long to bump

**Found** by the model that tested the wallet: 15 mined withdrawals came back into the mempool under 15 more, and no child would relay.

**Cause.** A transaction stopped counting toward its family's limit at its first confirmation.

**Fix.** A family takes no ordinary spend that would bring it past 24 with the relatives that are not yet final. That leaves one place for a bump.

**Not taken.** A spare output as a handle does not help, since the limit is on the root's descendants. With 30 of those no child relays anywhere, and a withdrawal may not be replaced.

**Cost.** One coin carries 24 transactions in three blocks, where it carried 20 in each. The rest are `busy`.

**Tests.** `TestAReorgLeavesRoomForABump`. It plays the tester's script, which cannot set its scene any more: that needs all 30 to be accepted.
