# latch-3: one wallet stops the others' long writes

Found in 0.6.0 by the model that tested the keepers' and the address server's limits, on the real programs.

**How it showed.** While one caller held 300 connections, another wallet's long writes were refused, and it dropped its peers.

**Cause.** Memory for a long frame was reserved for the greeting too, and a key's connections were counted only after that.

**Fix.** A greeting must be short. A key is counted from its handshake on, and has two long frames at a time, in either direction. A third closes the oldest.

**Tests.** `TestOneKeyHoldsFewLongFrames`.

**Cost.** None. It takes 120 enrolled keys to use up the vault's 256 MiB.
