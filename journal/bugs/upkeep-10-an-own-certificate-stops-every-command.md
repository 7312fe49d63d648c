# upkeep-10: a certificate of the operator's own stops every command

Found by the model that tested the operator's tools. With a certificate for the hub's DNS name alone, every command without `--url` failed.

**Cause.** The command dialled `api.listen`, and checked the certificate against that address.

**Fix.** With no `--url`, it expects a name of the directory's own certificate. A host that `--url` names is checked as before. It costs nothing.

**Test.** `TestCommandsWorkWithACertificateThatDoesNotNameLoopback`.
