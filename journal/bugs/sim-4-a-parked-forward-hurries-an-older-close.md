# sim-4: a parked forward hurries a close that cannot have carried it

**Found** by seed 3500025 of the simulator. A hub paid 29,557 sat for a close that had no deadline, where the market asked 2,445.

**Cause.** After a move to other disks, the hub gave its parked forwards to all of their payee's channels, since a lost state might have sent them. One of those was already force-closed on the same disk. Its CPFP child then bid for their deadlines.

**Fix.** Such a channel takes a parked forward only if no other does. If it is the payee's only one (unlisted-21), the shard keeps the forward in doubt by itself, until the payee is back or it has expired.

**Test.** `TestAParkedForwardDoesNotHurryACloseThatBeganBeforeTheRestart` and `TestAParkedForwardDoesNotHurryTheCloseOfItsPayeesOnlyChannel`.
