# lead: a look-up on a lagging server hides a double spend

**Found** as a lead by the model that tested splices, for the coordinator, which [splices-2](splices-2-beaten-candidate-never-dies.md) mended. The shards had the same fault, reproduced in the rig.

**How it showed.** A shard failed over to a machine whose server was one block behind. It asked whether a candidate's inputs were spent, was told no, and never asked again. The splice stayed pending.

**Cause.** The spend was in a block that the shard had read before it watched the candidate, and that its new server lacked.

**Fix** (`shard/lookup.go`). Every look-up of a channel waits until the server has the last block that the shard has read.

**Test.** `TestALaggingServerHidesNoSpend`. **Cost.** None.
