# bursar-4: a forward that is unsigned when its payee leaves wakes nobody

**Found by** the checker of the model that recorded clients under faults, which took it for intended. The model that read that checker's changes saw that promise F5 has no such exception.

**Cause.** When a connection ends, `awaitReconnection` gives back the forwards that were offered and not signed. They fail as `peer_offline` at once, with no hold and no `wake`. A retry is held and wakes the phone.

**Open.** No cure has been tried, and it has no test.
