package config

import (
	"cmp"
	"encoding/hex"
	"strings"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
)

// Accept says which of its peers' opens and splices the node takes.
type Accept struct {
	Opens           bool     `toml:"opens"`
	OpensFrom       []string `toml:"opens_from"`
	MinChannelSat   int64    `toml:"min_channel_sat"`
	MaxChannelSat   int64    `toml:"max_channel_sat"`
	StandardSplices bool     `toml:"standard_splices"`
}

// Peers returns the ids in OpensFrom, up to the first that Check would refuse.
func (a Accept) Peers() []ln.NodeID { return nodeIDs(a.OpensFrom) }

// nodeIDs parses a list up to its first entry that is no node id.
func nodeIDs(list []string) (ids []ln.NodeID) {
	for _, text := range list {
		raw, err := hex.DecodeString(strings.TrimSpace(text))
		if err != nil || len(raw) != len(ln.NodeID{}) || !curve.Valid(ln.NodeID(raw)) {
			break
		}
		ids = append(ids, ln.NodeID(raw))
	}
	return ids
}

func (a Accept) check() error {
	good := len(a.Peers())
	return cmp.Or(
		expect(good == len(a.OpensFrom), "accept.opens_from", "entry %d is not a node id", good+1),
		expect(!a.Opens || good == 0, "accept.opens_from", "needs accept.opens = false, or anyone may open"),
		within("accept.min_channel_sat", a.MinChannelSat, 0, int64(ln.MaxMoney)),
		expect(a.MaxChannelSat == 0 || a.MaxChannelSat >= a.MinChannelSat, "accept.max_channel_sat", "must be 0, or at least accept.min_channel_sat"),
	)
}
