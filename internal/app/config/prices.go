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
	fees := func(p ln.Policy) op.Price { return op.Price{Base: p.BaseFee, PPM: p.FeePPM} }
	return &op.Prices{
		Forwarding: fees(c.Policy()),
		Trampoline: fees(c.relayPrice()), // A node relays until it restarts, whatever trampoline.relay says now.
		Liquidity:  op.Price{Base: ln.Msat(c.Liquidity.MinFeeMsat), PPM: uint32(c.Liquidity.FeePPM)},
	}, nil
}
