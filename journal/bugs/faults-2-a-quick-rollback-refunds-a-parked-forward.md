# faults-2: a quick rollback refunds a parked forward, though the payee has proved the disk old

**Found** by the model that tried to break the fixes of restores and faults. A lone hub was rolled back, with its label untouched, within a minute of a hold's end. It refunded the payer, the payee claimed,
and 300,000 sat were lost. 5e3de31 has it too.

**Cause.** `shard/doubt.go` takes such a start for a plain restart, and `expireParked` refunds without asking whether the channel was found behind.

**Open.** It was found too late for a fix, and none was tried. The tester's lead: doubt every parked forward that is loaded, once [faults-3](faults-3-a-doubted-forward-wakes-nobody.md) bounds what that costs.

**Test.** `TestOpenBugAQuickRollbackRefundsAParkedForward` is expected to fail. It passes if the same copy is put back as new files.
