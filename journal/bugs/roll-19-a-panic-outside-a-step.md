# roll-19: a panic in the curve engine or in an effect ended the process

**Found by** the model that reviewed the known bugs of 0.6.0, by reading. No input is known to cause one.

**Cause.** Only a Step recovered. The engine runs between the Steps that share it, and effects run after the commit. The next leader would be sent the same input, so each machine would end in turn.

**The engine.** A `Batch` now catches the panic, and raises it in every `Wait` that is under way. So each Step fails in the usual way, and none goes on with results that were never written.
That could happen before, if the engine panicked while another Step was unwinding.

To abandon all those Steps and do no more would let the quarantine convict a bystander, since its peer is the only suspect of its own group. So a group that has panicked shares no batch for an hour, and only the guilty one panics again.
We also weighed running a failed pass again job by job. The engine overwrites its inputs, so every pass would need a copy.

**Effects.** The gate shuts at the first that panics, and the App restarts, as after a crash just past the commit. To run the later effects could send a peer a signature without the update before it.

**Tests.** `TestAPanicOfTheBackEndReachesEveryTaskThatWaits`, `TestAPanicOfTheCurveCostsTheGroupsThatShareItOneRestart` and `TestAnEffectThatPanicsRestartsOneGroupAndLetsNoLaterOneOut`.

**Cost.** A deferred call for each run of the engine and each opening of a gate. After a panic, that group fills the vector lanes less well for an hour.

**What is left.** Go cannot recover from a fault inside libsecp256k1. The quarantine does not know whose input led to an effect, so one that panics at every repeat stops its group.
