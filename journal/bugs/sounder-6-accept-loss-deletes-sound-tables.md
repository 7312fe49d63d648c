# sounder-6: after the loss of one empty file, `accept-loss` deleted the tower's sound tables

**Found by** the model that tested the fix of [grit-6](grit-6-a-power-cut-at-a-start-erases-a-tower.md), which caused it. It was never released.

**How it showed.** With the manifest's marker gone, the command deleted the tables, and said that the tower could start. It could not.

**Cause.** Pebble made a new store, and replayed the old log into it.

**Fix.** The command makes lost markers again, for the newest manifest, and the receipts then judge the store. If there is no manifest it changes nothing, and says to move the folder away.

**Test.** `TestAcceptingALossAlwaysLeadsToAStoreThatStarts` does so after every harm to one file.

**Cost.** None.
