package config

import (
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/risk"
)

// Risk bounds what peers with no claim window can cost a node that forwards.
type Risk struct {
	StrangerLimitSat int64 `toml:"stranger_limit_sat"`
}

// Strangers returns the settings as node.Config takes them.
func (r Risk) Strangers() risk.Strangers {
	return risk.Strangers{Limit: ln.Sat(r.StrangerLimitSat)}
}

func (r Risk) check() error {
	return within("risk.stranger_limit_sat", r.StrangerLimitSat, 1, int64(ln.MaxMoney))
}
