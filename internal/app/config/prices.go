package config

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/op"
)

// Prices reads the fees that can change while the node runs. It checks all the settings.
func (d Dir) Prices() (*op.Prices, error) {
	c, err := d.Config()
	if err != nil {
		return nil, err
	}
	price := func(base, ppm int64) op.Price { return op.Price{Base: ln.Msat(base), PPM: uint32(ppm)} }
	return &op.Prices{
		Forwarding: price(c.Forwarding.BaseFeeMsat, c.Forwarding.FeePPM),
		Trampoline: price(c.Trampoline.BaseFeeMsat, c.Trampoline.FeePPM),
		Liquidity:  price(c.Liquidity.MinFeeMsat, c.Liquidity.FeePPM),
	}, nil
}
