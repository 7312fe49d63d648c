# answers-10: `spliced channels` hides alarms, and four smaller faults of the command line

**Found by** the model that read every method of the API.

| What showed | Fix | Test |
| --- | --- | --- |
| The page for a channel's alarm says to run `spliced channels`, which showed none | It lists them | `TestAlarmsAndWarningsArePrinted` |
| `-m` trimmed a description, and `--description` did not | Neither does | `TestADescriptionKeepsItsSpacesHoweverItIsGiven` |
| `events` with a cursor that is not UTF-8, and `export --timeout 0`, exited with 75 | Both exit with 1 | `TestACursorThatCannotBeSentIsNoReasonToRetry`, `TestAnExportHasNoDeadlineUnlessItIsGivenOne` |
| An empty password file, or one of two lines, made a node with a wrong password | `init` refuses it | `TestAPasswordFileMustHoldOnePassword` |
| A seed, token or password file of any size was read whole | 64 KiB at most | The same |

**Cost.** None.
