# answers-13: a zero that means the default, and two wrong exit statuses

**Found by** the second model that read every method.

| What showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `pay INVOICE 0sat` paid the invoice in full, and `--sat-per-vbyte 0` paid the market's rate | The API takes 0 for a field that is left out | The command refuses both | `TestWhatCannotBeMeantIsRefusedBeforeAnyCall` |
| `hint` exited with 0 when its word could not be written | Its answer was taken for a receipt | It exits with 1 | `TestAnUnwrittenHintIsAFailureAndAnUnwrittenInitIsNot` |
| `init` exited with 1 when it had made the node and could not say so | It did not go through the code for receipts | It exits with 0 | The same |

**Cost.** A script that passes a rate of 0 for the market's must leave the flag out.
