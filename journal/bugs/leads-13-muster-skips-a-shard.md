# leads-13: a failover as a settlement is ordered leaves out a whole shard

**Found by** the model that tried the other testers' leads.

**How it showed.** With machines 80 ms apart, a shard that had just failed over answered the muster after its 2.5 s. Its members waited for the next hour.

**Cause.** The time-out threw late answers away. A shard's new leader also did not know of a muster that the last had taken and not answered.

**Fix.** After 2.5 s the channels that have been named get their settlements, and the muster goes on: it asks the missing shards again, and begins settlements for their answers,
for up to 5 minutes. `RunSettlement` answers once all shards have, or after 10 s.

**Tests.** `TestAShardThatMissesTheMusterGetsItsSettlement`, `TestANewLeaderOfAShardIsAskedAgain`.

**Cost.** While a shard is down, `RunSettlement` takes 10 s, and a settlement may begin after its answer. Repeating the key lists that one too.
