package config

import (
	"cmp"

	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

// Risk bounds what peers with no claim window can cost a node that forwards.
type Risk struct {
	StrangerLimitSat int64    `toml:"stranger_limit_sat"`
	TrustedPeers     []string `toml:"trusted_peers"`
}

// Strangers returns the settings as node.Config takes them.
func (r Risk) Strangers() risk.Strangers {
	return risk.Strangers{Limit: ln.Sat(r.StrangerLimitSat), Trusted: nodeIDs(r.TrustedPeers)}
}

func (r Risk) check() error {
	good := len(nodeIDs(r.TrustedPeers))
	return cmp.Or(
		within("risk.stranger_limit_sat", r.StrangerLimitSat, 1, int64(ln.MaxMoney)),
		expect(good == len(r.TrustedPeers), "risk.trusted_peers", "entry %d is not a node id", good+1),
	)
}
