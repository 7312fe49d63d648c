package shard

import (
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
)

// withPrices returns the settings with other fees. The old Sell is left as it was, since all shards share it.
func (cfg Config) withPrices(p *op.Prices) Config {
	if p == nil {
		return cfg
	}
	cfg.Policy, cfg.Trampoline = p.Forwarding.In(cfg.Policy), p.TrampolineIn(cfg.Trampoline)
	if cfg.Sell != nil {
		terms := *cfg.Sell
		terms.MinFee, terms.FeePPM = p.Liquidity.Base, p.Liquidity.PPM
		cfg.Sell = &terms
	}
	return cfg
}

func (cfg *Config) newPrices() *op.Prices {
	if cfg.NewPrices == nil {
		return nil
	}
	return cfg.NewPrices.Load()
}

// followPrices takes up what the operator has reloaded. The switch honours the former fees for as long as after a restart.
func (s *shard) followPrices() {
	p, was, wasTrampoline := s.newPrices(), s.Policy, s.Trampoline
	if p == s.prices {
		return
	}
	s.prices, s.Config = p, s.withPrices(p)
	s.shared.Policy, s.shared.Sell = s.Policy, s.Sell
	s.htlcSwitch.Reprice(s.Policy, s.Trampoline)
	if s.Trampoline != wasTrampoline {
		for _, r := range s.admitter.connected {
			s.tellTrampolinePrice(r)
			s.flush(r)
		}
	}
	if s.Policy == was {
		return
	}
	// A private channel that is offline tells its peer at the next connection.
	for _, e := range s.table.From(0) {
		if e.Online() || e.Routing != nil {
			s.table.Touch(e)
		}
	}
}

// tellTrampolinePrice is also for each new connection after a reload, whose init may have been sent before that, or by another machine.
func (s *shard) tellTrampolinePrice(r *remote) {
	if s.prices != nil && s.Trampoline != (ln.Policy{}) && r.asks() {
		r.conn.Send(&lnwire.TrampolinePrice{Price: s.Trampoline})
	}
}

// hearTrampolinePrice takes none from a peer whose init offered no relays.
func (s *shard) hearTrampolinePrice(from ln.NodeID, m *lnwire.TrampolinePrice) {
	if r := s.peers[from]; r != nil && r.conn != nil && r.conn.Init.Trampoline != (ln.Policy{}) {
		own := *r.conn.Init // Other connections may share it.
		own.Trampoline = m.Price
		r.conn.Init = &own
	}
}
