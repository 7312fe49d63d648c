# warder-3: the manual's way to give an added machine new addresses stops every founder

**Open.** Found by the model that tested the operator's tools, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/warder-3.py`, which `TestOpenBugScripts/warder-3` plays.

**Rank 4.** It takes plain use, at a bad moment: the step is part of "When two are lost", where HTLC deadlines are running.

**Steps.** Add machine 3 to a hub of three, and lose its host. Give it new addresses as `operations.md` says: "edit `cluster.machines` on every machine and restart it".
The founders' lists have three entries, so the edit adds a fourth. Restart a founder.

**Promise.** That step, and `internals/operations.md`: "If you move one, put its new address in the settings of every machine."

**Got.** The founder, which was serving, does not start again: `wrong cluster.machines: .../data was made for 3, not 4`. The message does not name `cluster.founders`, which is the cure, and the procedure does not either.
It failed 2 of 2, and the control, which also writes `founders = 3`, passes.
In a wider scene with two machines lost, both surviving founders refused to start. The lost founder, whose `data/` was empty, did start, and took itself for one of four founders. All its links were refused.
Once `founders = 3` was added it refused to start ("made for 4, not 3"), so its `data/` had to be emptied again.

**Cause.** `app/config/cluster.go`: `founders()` is the length of the list unless `cluster.founders` is set, and only `cluster add` writes that key, into the new machine's settings. `init` and `BecomeCluster` leave it out.
`identity.go` then reports the count of founders under the name `cluster.machines`.

**Fix.** Have `init` and `BecomeCluster` write `founders`. For existing settings, take the count from `identity.toml` if the key is absent and the list is longer, or at least name the key in the error and in the procedure.

**Script.** `warder-3.py [control]`. It also uses `bugs-0.4/backups/hosts.py`.
