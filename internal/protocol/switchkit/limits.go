package switchkit

import (
	"harborlane.example/spliced/internal/contract/htlc"
)

// Limits on expiries, in blocks.
const (
	// DefaultFinalDelta is the final delta of an invoice or a payment that names none.
	DefaultFinalDelta = 40
	// MinFinalDelta is the least that must be left when a payment reaches us.
	MinFinalDelta = 18
	// HoldMargin is what is left when a held payment is given back. A channel must not go on chain
	// at once for an HTLC that is settled any earlier.
	HoldMargin = 14
	// MaxExpiry is the longest that we let an HTLC tie up money.
	MaxExpiry = htlc.MaxExpiry
	// MinOfferDelta is the least that must be left on an HTLC that we offer.
	MinOfferDelta = 4
)
