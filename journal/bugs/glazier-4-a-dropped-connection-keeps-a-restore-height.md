# glazier-4: a light restore keeps a height that is too high if one server drops its connection

**Found by** the model that attacked this release's last fixes. One of two servers was reset during `init`, and 300,000 sat at the 25th address were missed. It is a hole in the fix of mason-8.

**Cause.** One server's error and the other's "never paid" looked like no answer at all, so the phone did not ask for its birthday.

**Fix** (`machine/birthday.go`). The condition is deleted. Once any server is in reach, the height is lowered to the birthday.

**Test.** `TestALightRestoreLowersItsHeightThoughAServerHangsUp`.

**Cost.** If a server also fails when asked for dates, the phone guesses an early height for the birthday, and downloads more headers.
