package op

import (
	"cmp"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
)

// maxNamed bounds the channels that an invoice names for one payment.
const maxNamed = 8

// InParts returns the channels with a hub that have room for an amount only together, roomiest first, or else nil.
func InParts(channels []Channel, hub ln.NodeID, amount ln.Msat) []Channel {
	usable := withRoom(channels, hub)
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

func withRoom(channels []Channel, hub ln.NodeID) []Channel {
	return slices.DeleteFunc(slices.Clone(channels), func(c Channel) bool {
		return c.Peer != hub || c.Status != ChannelOpen || c.Hint.Channel == 0 || c.Receivable == 0
	})
}

// MayNeedParts is InParts for an amount that is zero if the payer chooses it.
func MayNeedParts(channels []Channel, hub ln.NodeID, amount ln.Msat) bool {
	return InParts(channels, hub, amount) != nil || amount == 0 && len(withRoom(channels, hub)) > 1
}

// ReachableInParts is how much of several channels' room a payer can be counted on to use. It finds that by halving, and each part takes some for its fee.
func ReachableInParts(together ln.Msat) ln.Msat { return together - together/16 }

// HintsTo gives each channel a route hint.
func HintsTo(channels []Channel) (hints [][]ln.Hop) {
	for _, c := range channels {
		hints = append(hints, []ln.Hop{c.Hint})
	}
	return hints
}
