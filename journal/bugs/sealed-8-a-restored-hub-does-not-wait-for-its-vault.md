# sealed-8: a restored hub did not wait for a vault that was restarting

Found by the model that tested the vault.

**How it showed.** It served after 0.1 s, and gave a paid invoice as `open`.

**Cause.** The start asked for its mark once, and a refused connection ended that at once.

**Fix.** It asks every 250 ms until its 5 s are up.

**Test.** `TestAStartWaitsForAVaultThatIsRestarting`.

**Cost.** A machine whose vault is down starts 5 s later, as the manual says.
