# push-1: a restored hub forgets a push

Open. `TestOpenBugARestoredHubForgetsAPushThatIsYoungerThanItsBackup` shows it.

A hub collects a payment, and then [splices it into the payee's channel](../resize-on-arrival.md). Until that splice is broadcast, the hub's disks hold the only proof of the debt.
If they all go back to an older backup, the payer has paid and the payee gets nothing.

The phone could tell the hub, but any phone could then claim any amount. A fix would have the hub sign `arrival_result`, and the phone show that signature and the preimage after a close. The hub would also
have to find out that no splice which it has forgotten paid the debt. That was not built.
