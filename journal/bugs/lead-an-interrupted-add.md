# lead: `cluster add`, repeated after an interruption, ignores a corrected address

**Found** by reading, by the model that fixed replication.

**How it showed.** An `add` died once the control group had given out its number. A repeat with another `--listen` succeeded, and listed the machine at the first address.

**Cause.** The addresses were compared only with the caller's list, which did not have the machine yet.

**Fix** (`AddMember` in `replica/members.go`). The listing that comes back is compared too, and a difference is the usual `conflict`. The same holds for two `add`s at once.

**Also read, and sound.** A repeat with the same addresses gets the same number at any stage, and a half-made directory is [made again](power-2-interrupted-init.md).

**Test.** `TestAnInterruptedAdditionIsRepeatedOnlyWithBothItsAddresses`, which fails without it. **Cost.** None.
