# apps-8: empty flags pass for absent, `WaitOpen` returns while blind, and a hung server holds the start

**Found by** the model that tested apps and held a record to the promises.

**How it showed.** `--dir "" withdraw A all` emptied the default node, and `init --restore ""` made a new seed.

**Cause.** Only arguments were checked for being empty, and `WaitOpen` did not ask about the chain.

**Fix.** An empty flag is refused unless empty is one of its values. `WaitOpen` waits until the node is current. The third is
[wallet-10](wallet-10-blind-beside-a-fallback.md).

**Tests.** `TestWhatCannotBeMeantIsRefusedBeforeAnyCall`, `TestAChannelIsNotOpenForPaymentsWhileThePhoneIsBlind`.

**Wrong guess.** That every flag can show its value. `--from` cannot, and was refused as empty until `TestWhatAnIntegratorNeeds` failed.
