# stress-4: a page token of 1 MB takes 3 GB

**Found by** the model that tested size and load.

**How it showed.** The read-only token had it copied to 48 shards, and deposed a machine.

**Cause.** The field had no length.

**Fix.** Every text of every request is checked for its length before any method sees it. A request for a list is refused past 16 KiB, undecoded.

**Tests.** `TestEveryTextOfEveryRequestIsRefusedForItsLength`, which goes through the service's description.

**Wrong guess.** That the field's length would do. The script still saw 1.6 GB: decoding 90 such requests a second makes enough garbage for the
collector to take its headroom. Other methods can still do that, within the hub's sizing.
