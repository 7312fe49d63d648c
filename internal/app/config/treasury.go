package config

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/money/treasury"
)

// Treasury has the rules by which a hub splices its own money into and out of its customers' channels.
type Treasury struct {
	FeeLimitSat int64 `toml:"fee_limit_sat"`
	// ReclaimAfter frees the hub's money from unused channels. It is off because those customers can then receive less: turn it
	// on once their terms allow that. See journal/support.md.
	ReclaimAfter   Period  `toml:"reclaim_after"`
	ReclaimKeepSat int64   `toml:"reclaim_keep_sat"`
	ReclaimMinSat  int64   `toml:"reclaim_min_sat"`
	TopUps         []TopUp `toml:"top_up"`
	// SweepTo, if set, gets all but SweepKeepSat whenever the wallet can spend over SweepAboveSat.
	SweepTo       string `toml:"sweep_to"`
	SweepAboveSat int64  `toml:"sweep_above_sat"`
	SweepKeepSat  int64  `toml:"sweep_keep_sat"`
}

// TopUp is one treasury.TopUp.
type TopUp struct {
	ID       string `toml:"id"`
	BelowSat int64  `toml:"below_sat"`
	ToSat    int64  `toml:"to_sat"`
	// MaxCapacitySat is defaultTopUps times ToSat if it is zero.
	MaxCapacitySat int64 `toml:"max_capacity_sat"`
}

// peer is zero if the id is not valid.
func (u TopUp) peer() ln.NodeID { return cmp.Or(nodeIDs([]string{u.ID})...) }

const (
	defaultTopUps = 10
	maxTopUpRules = 10_000
)

var defaultTreasury = Treasury{FeeLimitSat: 5_000, ReclaimAfter: Never, ReclaimKeepSat: 50_000, ReclaimMinSat: 100_000}

// Rules returns the settings as node.Config takes them.
func (t Treasury) Rules() treasury.Rules {
	rules := treasury.Rules{
		FeeLimit: ln.Sat(t.FeeLimitSat),
		Reclaim:  treasury.Reclaim{IdleFor: t.ReclaimAfter.Duration(), Keep: ln.Sat(t.ReclaimKeepSat), Min: ln.Sat(t.ReclaimMinSat)},
	}
	for _, u := range t.TopUps {
		rules.TopUps = append(rules.TopUps, treasury.TopUp{
			Peer: u.peer(), Below: ln.Sat(u.BelowSat), To: ln.Sat(u.ToSat), MaxCapacity: ln.Sat(cmp.Or(u.MaxCapacitySat, defaultTopUps*u.ToSat)),
		})
	}
	return rules
}

func (c *Config) checkTreasury() error {
	t, most, least, leastIdle := c.Treasury, int64(ln.MaxMoney), int64(treasury.MinAmount), time.Second
	if c.Consensus().Public() {
		leastIdle = 24 * time.Hour
	}
	err := cmp.Or(
		expect(c.Role == Hub || len(t.TopUps) == 0 && t.ReclaimAfter == Never, "treasury", "is only for a hub"),
		within("treasury.fee_limit_sat", t.FeeLimitSat, 500, 1_000_000),
		within("treasury.reclaim_keep_sat", t.ReclaimKeepSat, 0, most),
		within("treasury.reclaim_min_sat", t.ReclaimMinSat, least, most),
		expect(len(t.TopUps) <= maxTopUpRules, "treasury.top_up", "may be given at most %d times", maxTopUpRules),
	)
	if t.ReclaimAfter != Never {
		err = cmp.Or(err, t.ReclaimAfter.check("treasury.reclaim_after", leastIdle))
	}
	seen, routing := map[ln.NodeID]bool{}, c.Named().Routing()
	for i, u := range t.TopUps {
		key := fmt.Sprintf("treasury.top_up[%d].", i)
		peer := u.peer()
		err = cmp.Or(err,
			expect(peer != ln.NodeID{}, key+"id", "is not a node id"),
			expect(!seen[peer], key+"id", "has a rule already"),
			expect(!slices.Contains(routing, peer), key+"id", "is a routing peer; give it a balance_sat instead"),
			within(key+"below_sat", u.BelowSat, 1, most),
			within(key+"to_sat", u.ToSat, u.BelowSat+least, most),
			expect(u.MaxCapacitySat == 0 || u.MaxCapacitySat >= u.ToSat, key+"max_capacity_sat", "is less than to_sat"),
		)
		seen[peer] = true
	}
	return err
}
