# tlast-2: damage beside the marks stopped a start

**Found by** the model that tested scrubbing, and [narrowed once](tcluster-keys-and-repairs.md).

**How it showed.** With one bit flipped in the footer of a table that holds marks, a cluster's machine stayed down until the operator had emptied its directory.

**Cause.** No other machine has the marks, so that table cannot be cut out and copied.

**Fix** (`replica/setaside.go`). The machine takes the operator's step itself. It links up without a store, and listens for up to 10 s. If every other active machine reports that it votes in all its groups, it renames its directory and starts empty.

To start empty without asking would be as safe for the records, since the restart rule covers an empty disk. But a machine that cannot start still punishes cheats from its disk, and that matters just when the others are gone.
Nothing is deleted, since the report does not say that the others have the whole penalty history. A second damage is refused while the first directory is kept, so a failing disk cannot fill itself with copies.

**Test.** `TestAMachineWhoseMarksAreDamagedCopiesAllIfTheOthersCanGiveIt`. On the real programs such a machine came back by itself, and then carried a payment with one of the others killed.

**Cost.** The disk holds both directories until the operator deletes the old one. A start that is refused takes 10 s longer.

**What is left.** A damaged log or small file is still refused.
