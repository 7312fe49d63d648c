# stress-5: sixteen unread streams hold 1.5 GB

**Found by** the model that tested size and load.

**How it showed.** Each stream held 70 to 90 MB.

**Cause.** A stream fetched 256 events from every group before it waited for its reader.

**Fix.** It asks each group for 4, and those that have more share 128. A group without a leader can keep only the shared ones, so the others go on.

**Tests.** `TestAStreamThatIsNotReadHoldsFewEvents`.

**Cost.** A backlog takes more reads, each of which is a record.

**Exports.** One that was not read held 500 rows for each shard, and every channel's accounts. All shards' first pages now come to about 4,000 rows, and a token's exports
run four at a time: `TestAnExportThatIsNotReadHoldsFewRows`, `TestExportsTakeTurns`.
