package config

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/risk"
)

// Risk bounds what peers can cost a node that forwards.
type Risk struct {
	StrangerLimitSat int64 `toml:"stranger_limit_sat"`
	PayeeLimitSat    int64 `toml:"payee_limit_sat"`
	RenewAfterHTLCs  int64 `toml:"renew_after_htlcs"`
}

// Strangers returns the settings as node.Config takes them.
func (r Risk) Strangers() risk.Strangers {
	return risk.Strangers{Limit: ln.Sat(r.StrangerLimitSat), PayeeLimit: ln.Sat(r.PayeeLimitSat)}
}

func (r Risk) check() error {
	return cmp.Or(
		within("risk.stranger_limit_sat", r.StrangerLimitSat, 1, int64(ln.MaxMoney)),
		within("risk.payee_limit_sat", r.PayeeLimitSat, 1, int64(ln.MaxMoney)),
		within("risk.renew_after_htlcs", r.RenewAfterHTLCs, 1000, 1<<48),
	)
}
