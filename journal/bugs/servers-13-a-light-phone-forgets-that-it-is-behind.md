# servers-13: a light phone that was told it was behind stayed blind for only 27 s

Found by the model that tested chain servers.

**Cause.** A peer's word holds for 30 s, and a light phone asked every 10 minutes, the first time 10 minutes after its start.

**Fix.** It asks as soon as a channel is online in each run, and every 20 s while the answer is 3 blocks ahead.

**Test.** `TestALightPhoneThatIsToldItIsBehindStaysBlind`.

**Cost.** One small message in each run. A hub that lies about the height can now keep a light phone blind, as it could a full one. A blind phone still punishes.
