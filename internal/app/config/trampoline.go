package config

import (
	"cmp"
	"math"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/money/risk"
)

// Trampoline says whether a hub pays any invoice for its peers, and for how much.
type Trampoline struct {
	Relay             bool  `toml:"relay"`
	BaseFeeMsat       int64 `toml:"base_fee_msat"`
	FeePPM            int64 `toml:"fee_ppm"`
	ExpiryDeltaBlocks int64 `toml:"expiry_delta_blocks"`
}

var defaultTrampoline = Trampoline{Relay: true, BaseFeeMsat: 2000, FeePPM: 1000, ExpiryDeltaBlocks: 576}

// TrampolinePrice is zero unless the node relays.
func (c *Config) TrampolinePrice() ln.Policy {
	if c.Role != Hub || !c.Trampoline.Relay {
		return ln.Policy{}
	}
	return c.relayPrice()
}

// relayPrice is never below what a forward costs.
func (c *Config) relayPrice() ln.Policy {
	t, f := c.Trampoline, c.Forwarding
	return ln.Policy{
		BaseFee: ln.Msat(max(t.BaseFeeMsat, f.BaseFeeMsat)), FeePPM: uint32(max(t.FeePPM, f.FeePPM)),
		ExpiryDelta: uint16(max(t.ExpiryDeltaBlocks, f.ExpiryDeltaBlocks+bolt3.ClaimWindow)),
	}
}

func (t Trampoline) check() error {
	return cmp.Or(
		within("trampoline.base_fee_msat", t.BaseFeeMsat, 0, math.MaxUint32),
		within("trampoline.fee_ppm", t.FeePPM, 0, 1_000_000),
		within("trampoline.expiry_delta_blocks", t.ExpiryDeltaBlocks, risk.MinExpiryDelta, 1728),
	)
}
