# provider-2, unlisted-22: a balance was complete although blocks that mattered were unread

**How it showed.** An app was installed again, found its words in the key store, and called `CreateWith`. It showed 0 sat with no warning, for words that owned 168,000. A restore from too high a height did the same to older coins.

**Fix** (`machine/birthday.go`, `config/made.go`). A node that reads from a height above 1 is `incomplete` unless that height is no later than the seed's birthday, or the user has dismissed the warning.
The first start after `CreateWith` looks for an earlier life, and becomes a restore if it finds one. A light phone asks for 40 addresses and the 64 scripts of its balance in a peer's commitment, since a user who was
only ever paid over Lightning has used no address. A phone with a Bitcoin node goes by the birthday.

**Rejected.** To call every node incomplete that did not read from its seed's birthday would warn each new user of 12 words, and teach apps to hide the warning. To refuse in `CreateWith` would make that call need a server.
The check waits for one independent server and not for all, or one dead server would stop every new user.

A Bitcoin node has no index of addresses, which left a hole that [has its own entry](provider-2-a-full-phone-takes-a-used-phrase-for-new.md).

**Tests.** `phone/usedseed_test.go`, `TestAnOldPhraseThatIsPassedOffAsNewIsRestored`.
