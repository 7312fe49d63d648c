# bolts-19: an expired offer spoiled a URI

Found by the model that tested offers and addresses.

**How it showed.** `spliced pay` failed as `invalid`, though the URI had an address.

**Cause.** `addOffer` did not look at the expiry.

**Fix.** An expired offer is left out if the URI has another way. One that stands alone is still shown, so that the repeat of a payment gets its answer.

**Test.** `TestAPhonePaysEachKindOfDestination`.

**Cost.** If the offer of such a URI was paid and has since expired, a repeat of `spliced pay` with the URI is a `conflict`, and pays nothing.
