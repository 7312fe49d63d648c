# Guarding the tower's and the vault's stores

**The problem.** Both opened pebble directly. Pebble takes damage near the end of its log, or anywhere in its manifest, for a torn write. It passes over a log that is missing, and makes a new store where it finds no marker.
So one flipped bit made a tower forget channels and a vault go back, both in silence (grit-2, grit-3), and a power cut at a start could erase either (grit-6).

| Option | |
| --- | --- |
| Move both to the node's own log and `DB` | It has every guard. But it needs checkpoints and a migration, and 0.6.0 could not open the directory again |
| Read the manifest and the log strictly | A power cut tears their ends too, so a sound store would be refused. A log that is gone leaves no sign |
| A count in a small file, saved each second, as the vault had | It misses the last second, and a lost table under a newer log meets the count. That was grit-3 |
| **Number the batches, and give receipts** | Chosen |

`store.Standalone` is the one opener. Each batch puts a key with its number, and deletes that of the batch before. So lost writes at the end show as a low number, and a hole as two numbers.
A receipt with the number is flushed before anybody is answered. It lies beside the store's folder, so a folder that is not mounted is noticed too. The store is first opened read-only, since pebble would delete the tables that a damaged manifest no longer lists.
It uses the node's `Claim` and `orderedFS`.

**Rows from before the numbers.** A lost table of 0.6.0's rows leaves no second number. So the first start ingests a table with one key, which the manifest lists after all the older tables, and no log holds.
That start has no receipts to go by. It requires a manifest that reads to its end, and some log. It cannot tell a flipped bit in the end of 0.6.0's last log from a torn write.

**Wrong first.** The first batch of each run used to put that key, and delete all numbers by a range. The test that flips the manifest's bytes failed at once: the range, which was in the log, hid the number that the lost table should have deleted.
Then the real tower still forgot a channel. The lost table had its very first batch, so no older number came back, and the test had no store of exactly two runs. The ingested table now has the number 0.

**What each does about a loss.** A vault that is behind declares a rollback, as before. It refuses a hole, since a wallet's next write would vouch for entries that are gone. The tower refuses both, because wallets would go on calling themselves guarded.
A tower that cannot start guards nobody, so `tower accept-loss` lets it go on. That is a command and not a flag of `run`, which would stay in a unit file.

**What a tester found.** The tower refused a `store` that had been restored as its manual says ([sounder-2](bugs/sounder-2-a-restored-tower-does-not-start.md)). And `accept-loss` let pebble delete sound tables whose marker was lost ([sounder-6](bugs/sounder-6-accept-loss-deletes-sound-tables.md)).

**Cost.** One more flush for each group of writes, as a node of one machine pays for its receipts, and about 35 bytes in each batch.
