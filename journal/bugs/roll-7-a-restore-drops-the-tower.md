# roll-7: a restore drops the tower in silence

Found by the model that went through the known issues, on the real programs. A wallet that was restored from its vault without `--tower` was unguarded, and nothing said so.

**Cause.** The tower was only a setting.

**Fix.** The shard stores the tower's address and token, so the vault and a backup have them. Settings that name no tower keep that one, and settings that name it with no token keep the token.
Only `"none"` ends it, with a warning in the log. A state that 0.6.0 wrote has no such row, and nothing in it shows that there was a tower.

**Test.** `TestAWalletKeepsItsTowerUntilItDeclinesOne`.

**Cost.** Deleting `[tower]` from the settings no longer switches a tower off.
