# leads-10: a secret in the chain URL is shown to lesser tokens

**Found by** the model that tried other testers' leads.

**How it showed.** It was in the log, `GetInfo`, `GetBalance` and the status page.

**Cause.** Go's HTTP errors quote the whole URL, and so did two errors at the start.

**Fix.** The client takes that wrapper off, and the start names only the setting.

**Tests.** `TestASecretInTheURLIsInNoError`.
