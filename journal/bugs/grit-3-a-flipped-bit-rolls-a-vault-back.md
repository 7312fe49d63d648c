# grit-3: a flipped bit rolled an embedded vault back, and no rollback was declared

**Found by** the model that tested storage faults in 0.6.0.

**How it showed.** With one bit changed in the manifest's last record, a restore gave a revoked state as sealed.

**Cause.** Pebble dropped the newest table and replayed the newer log, which met the count in `CHECKS`.

**Fix.** That of [grit-2](grit-2-a-flipped-bit-makes-a-tower-forget.md). A vault that is behind declares a rollback, and one with a hole does not start.

**Test.** `TestAStandaloneThatIsBehindIsAsItOnceWas`, and `TestAStoreThatHasLostItsLogDeclaresARollbackWithNoOtherWitness`.

**Cost.** One more flush before each answer.
