# sieve-1: a chain server in a container confirms its host's wrong clock

**Found by** the model that tested the fixes of the cluster. It came with 03359ed6, and was never released.

**How it showed.** Each machine had a chain server on its own host, at another address. With one machine down and a second restarted two hours fast, both refused invoices. If the sound one restarted too, it was outvoted, and invoices were dated two hours ahead.

**Cause.** That commit let a server at any other address confirm a clock.

**Fix.** We undid it, so [unlisted-33](unlisted-33-two-clocks-that-differ.md) is open again, with its expected failure. The tester's script holds.

**Cost.** Two machines whose clocks differ make no invoices, as in 0.6.0.
