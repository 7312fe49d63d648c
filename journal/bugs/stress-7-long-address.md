# stress-7: an address of 1 MB is refused only after 6 s

**Found by** the model that tested size and load.

**How it showed.** One call took 2 GB.

**Cause.** Base58 is quadratic, and the field had no length.

**Fix.** That of [stress-4](stress-4-long-page-token.md).

**Tests.** `TestEveryTextOfEveryRequestIsRefusedForItsLength`.
