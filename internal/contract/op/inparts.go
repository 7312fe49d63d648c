package op

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// maxNamed bounds the channels that an invoice names for one payment.
const maxNamed = 8

// InParts returns the channels with a hub that have room for an amount only together, roomiest first, or else nil.
// An invoice names those in place of a standing order, since a hub passes a payment to that on whole or sells room for it.
func InParts(channels []Channel, hub ln.NodeID, amount ln.Msat) []Channel {
	usable := slices.DeleteFunc(slices.Clone(channels), func(c Channel) bool {
		return c.Peer != hub || c.Status != ChannelOpen || c.Hint.Channel == 0 || c.Receivable == 0
	})
	slices.SortStableFunc(usable, func(a, b Channel) int { return cmp.Compare(b.Receivable, a.Receivable) })
	usable = usable[:min(len(usable), maxNamed)]
	var together ln.Msat
	for _, c := range usable {
		together += c.Receivable
	}
	if len(usable) == 0 || usable[0].Receivable >= amount || together < amount {
		return nil
	}
	return usable
}

// HintsTo gives each channel a route hint.
func HintsTo(channels []Channel) (hints [][]ln.Hop) {
	for _, c := range channels {
		hints = append(hints, []ln.Hop{c.Hint})
	}
	return hints
}
