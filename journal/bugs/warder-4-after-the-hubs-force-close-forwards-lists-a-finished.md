# warder-4: after the hub's force-close, `forwards` lists a finished payment as in flight for hundreds of blocks

**Open.** Found by the model that tested the operator's tools, on the real programs. Its script is `internal/lab/openbugs/scripts/testdata/warder-4.py`, which `TestOpenBugScripts/warder-4` plays.

**Rank 3.** It takes plain use: any force-close by the hub while the channel has an HTLC. No money is lost.

**Steps.** A forward is held at the payee. The hub force-closes the payee's channel. The payee settles on chain, or with `failed` the HTLC times out, and the payer gets its outcome. Mine 300 more blocks, and run `spliced forwards HASH`.

**Promise.** `in_flight` has "the HTLCs of the matching payments that have not ended" (`forwards.proto`). A search "first lists the HTLCs that are still in flight", under "A payment that is stuck" (`support.md`).

**Got.** One answer lists the payment both as ended and as in flight, with the status `on_chain`, an expiry that is long past and an age that keeps growing. `support.md` does not explain that status.
It failed 2 of 2 when settled and 2 of 2 when failed, and the controls, in which the phone closes, pass. A wider scene showed it in all 8 cases that the hub closed, on the payer's side too, 490 blocks later and across a restart.
By the code it lasts until the channel is `closed`, which waits for the hub's `to_self_delay`. A search by that customer's node id shows the same rows.

**Cause.** `protocol/channel/htlcview.go`: `ViewHTLCs` walks the frozen commitment's HTLCs for as long as `!c.Closed()`, and does not ask the resolver whether one has its outcome.

**Fix.** Leave out an HTLC whose outcome has been passed on, or whose output's spend is final. Name `on_chain` in `support.md`.

**Script.** `warder-4.py [failed] [control]`, about a minute. It uses only the kit.
