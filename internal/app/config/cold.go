package config

import (
	"cmp"
	"fmt"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/money/treasury"
	"harborlane.example/spliced/internal/network/destination"
)

// AllowedScripts returns those of wallet.allowed_addresses.
func (c *Config) AllowedScripts() (scripts op.AllowedScripts) {
	for _, address := range c.Wallet.AllowedAddresses {
		script, _ := destination.AddressScript(address, c.Consensus().Params) // checkCold has seen to it.
		scripts = append(scripts, script)
	}
	return scripts
}

// Sweep returns the rule for a surplus.
func (c *Config) Sweep() treasury.Sweep {
	script, _ := destination.AddressScript(c.Treasury.SweepTo, c.Consensus().Params) // With no address there is no rule.
	return treasury.Sweep{Script: script, Above: ln.Sat(c.Treasury.SweepAboveSat), Keep: ln.Sat(c.Treasury.SweepKeepSat)}
}

func (c *Config) checkCold() error {
	for i, address := range c.Wallet.AllowedAddresses {
		if _, err := destination.AddressScript(address, c.Consensus().Params); err != nil {
			return fmt.Errorf("wallet.allowed_addresses[%d]: %w", i, err)
		}
	}
	t, allowed := c.Treasury, c.AllowedScripts()
	if t.SweepTo == "" {
		return expect(t.SweepAboveSat == 0, "treasury.sweep_above_sat", "needs treasury.sweep_to")
	}
	script, err := destination.AddressScript(t.SweepTo, c.Consensus().Params)
	if err != nil {
		return fmt.Errorf("treasury.sweep_to: %w", err)
	}
	return cmp.Or(
		expect(c.Role == Hub, "treasury", "is only for a hub"),
		expect(allowed.Check(script) == nil, "treasury.sweep_to", "is not in wallet.allowed_addresses"),
		within("treasury.sweep_keep_sat", t.SweepKeepSat, t.FeeLimitSat, int64(ln.MaxMoney)),
		within("treasury.sweep_above_sat", t.SweepAboveSat, t.SweepKeepSat+int64(treasury.MinAmount), int64(ln.MaxMoney)),
	)
}
