# clients-7: `invoice create` prints a retry key that it never sent

**Found by** the model that tested the clients.

**How it showed.** The advised repeat made a second invoice.

**Cause.** The command had a `--key` of its own beside the shared one.

**Fix.** It uses the shared one.

**Tests.** `TestAnInvoicesRetryKeyIsTheOneThatWasSent`.

**Cost.** Every invoice from the command line has a key, and so leaves a mark when it is pruned.
