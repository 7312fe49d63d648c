# roll-11: a silence or a restart ended the wait for a drained machine's forwards

**Found by** the model that reviewed the known bugs of 0.6.0, by reading. It is what was left of [tclus-1](tclus-1-new-disks-lack-the-history.md).

**How it showed.** If a drained machine was silent for two minutes, or the asking machine had just restarted, `cluster status --wait` said that all was settled. The operator then destroyed the only copy.

**Cause.** The wait was kept in memory, and had a time limit.

**Fix.** The list of machines now has a stage for each drained one, which only rises and which all machines store: not seen, handing over, handed over. No time moves it.
If the machine does not answer and nobody remembers what it has, the wait ends only when the others have no gap at all. Otherwise the operator ends it, with `cluster drain N --abandon-forwards`.
Each machine could have stored what the drained one covers instead. But then the operator would have to give that up on every machine.

A machine that is never reached after its drain is not awaited, as before. Until format 10 is final the stage is only in memory.

**Test.** `TestNeitherSilenceNorARestartEndsTheWaitForADrainedMachinesForwards`.

**Cost.** A machine that dies just after its drain can need that flag, if the others' history has a gap for any reason.
