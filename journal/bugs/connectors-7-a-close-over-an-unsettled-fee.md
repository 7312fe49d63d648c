# connectors-7: `close` never ends on an unused channel that Core Lightning opened

**Found by** the model that tested the connectors.

**How it showed.** Core Lightning sent a fee update with its `shutdown`, and went on to `closing_signed` without waiting for our signature. That signature ended its closing process, and we refused its offer, on every connection.

**Cause.** We insisted that the fee be settled, though it changes nothing in a closing transaction.

**Fix.** When such an update is all that is left, we take `closing_signed`, and keep our signature back for 5 s. That includes the repeat after a reconnection, so a channel that is stuck already goes on.

**Tests.** `TestCoreLightningMayCloseOverAnUnsettledFee`, and `TestLNDGetsItsSignatureForAFeeBeforeItCloses` for why the signature cannot be left out for good.

**Cost.** A close that crosses lnd's fee update takes 5 s longer.
