# latch-10: a space in `--revoke` left a name in force

Found by the model that tested the services' guards. With `--revoke "user-16, user-17"` a vault started with no word, and enrolled user-17.

**Cause.** The names were neither trimmed nor checked.

**Fix.** `Issuer.Revoke` trims each, and refuses what is no name or is the text of any service's token. Both services log the list. It costs nothing.

**Tests.** `TestARevocationTakesEffectOrIsRefused`, `TestMistakesInSettingUpAreRefusedByName`.
