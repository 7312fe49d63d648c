# known-16: nothing slows writers when checkpoints fall behind

**Found by** the model that wrote the store, as a limit. The model that tested the hub under stress reproduced it.

**How it showed.** A follower with flushes of 0.4 s kept up with the log and not with its checkpoints, and passed 4 GB in 4 minutes.

**Cause.** All that is logged since the last checkpoint is in memory, and only unflushed bytes held a machine back.

**Fix.** Once a segment and a half, and at least 64 MiB, has been logged since the checkpoint under way began, the machine takes on nothing until that ends. Its groups get no Steps, and it takes no records as a
follower. It still votes and answers heartbeats, and the other two go on.

**Tests.** `TestAMachineWhoseCheckpointLagsStopsLogging`, `TestABackloggedMachineTakesOnNoRecords`.

**Cost.** If two machines of a group are that slow, the group goes at their pace, in bursts.
