# tapes-5: a payment to an offer at the payer's own hub could cost the trampoline's price

Found by the model that tested the clients and recorded their calls.

**How it showed.** With a payee that was slow to wake, the fee was 102 sat and not 11.

**Cause.** Any failure in the path left only the same hub's trampoline, which used the same channel.

**Fix.** A hub at which every path begins is no trampoline, as with hints.

**Test.** `TestAHubAtWhichEveryPathBeginsIsNoTrampoline`, and the script `internal/lab/openbugs/scripts/testdata/tapes-5.py`.

**Cost.** A path whose terms the hub no longer takes fails, as it does for any other payer.
