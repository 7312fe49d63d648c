package monitor

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
)

const (
	// A census looks at every channel in memory, so scrapes share one for censusLife.
	censusLife     = 15 * time.Second
	censusPatience = time.Minute
	// A scrape waits censusWait for a new one, and then makes do with the last.
	censusWait = 500 * time.Millisecond
)

// censor is the collector of what holds for the whole node. Only the machine that leads the control group
// reports it, so that nothing is counted twice.
type censor struct {
	node *node.Node

	mu     sync.Mutex
	last   *node.Census
	taken  time.Time
	taking chan struct{} // closed when the one under way ends
}

// Describe leaves the collector unchecked, since its metrics come and go with the lead.
func (*censor) Describe(chan<- *prometheus.Desc) {}

// refresh begins a census if one is due. The result is closed once none is under way.
func (c *censor) refresh() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.taking != nil {
		return c.taking
	}
	done := make(chan struct{})
	if time.Since(c.taken) < censusLife {
		close(done)
		return done
	}
	c.taking = done
	go func() {
		defer close(done)
		ctx, cancel := context.WithTimeout(context.Background(), censusPatience)
		defer cancel()
		census, err := c.node.Census(ctx)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.taking = nil
		if err == nil { // A failure shows as the age of the last.
			c.last, c.taken = census, time.Now()
		}
	}()
	return done
}

func (c *censor) Collect(to chan<- prometheus.Metric) {
	if !c.node.LeadsControl() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.last, c.taken = nil, time.Time{}
		return
	}
	select {
	case <-c.refresh():
	case <-time.After(censusWait):
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last != nil {
		gauges(to).set("spliced_census_age_seconds", "How old the figures for the whole node are.", nil, time.Since(c.taken).Seconds())
		collectMoney(to, c.last)
		collectRoutingPeers(to, c.last)
		collectChannels(to, c.last)
		collectWebhooks(to, c.last.Webhooks)
	}
}

func collectMoney(to gauges, c *node.Census) {
	for kind, amount := range map[string]ln.Msat{
		"local": c.Local, "spendable": c.Spendable, "receivable": c.Receivable, "unconfirmed": c.Unconfirmed,
		"in_flight": c.InFlight, "opening": c.Opening, "closing": c.Closing,
	} {
		to.set("spliced_channel_balance_sat", "Money in channels.", prometheus.Labels{"kind": kind}, float64(amount)/1000)
	}
	to.set("spliced_stranger_stake_sat", "What strangers with no claim window could take by delaying closes, or lately have.", nil, float64(c.StrangerStake)/1000)
	to.set("spliced_stranger_limit_sat", "The most that this may grow to.", nil, float64(c.StrangerLimit))
	to.set("spliced_payee_stake_sat", "What strangers with the claim window could take of forwards beyond their channels' quotas, or lately have.", nil, float64(c.PayeeStake)/1000)
	to.set("spliced_payee_limit_sat", "The most that this may grow to.", nil, float64(c.PayeeLimit))
	w := c.Wallet
	for kind, amount := range map[string]ln.Sat{"spendable": w.Spendable, "pending": w.Pending, "reserved": w.Reserved, "anchor_reserve": w.AnchorReserve} {
		to.set("spliced_wallet_balance_sat", "Money in the on-chain wallet.", prometheus.Labels{"kind": kind}, float64(amount))
	}
	to.set("spliced_wallet_free_coins", "Coins that are deep enough to spend, and that nothing holds.", nil, float64(w.FreeCoins))
	to.set("spliced_wallet_surplus_sat", "What waits to be swept to cold storage.", nil, float64(c.Surplus))
	to.set("spliced_anchor_reserve_wanted_sat", "What the wallet is set to keep for the fees of closes.", nil, float64(c.WantedReserve))
}

func collectRoutingPeers(to gauges, c *node.Census) {
	for _, p := range c.RoutingPeers {
		peer := prometheus.Labels{"node_id": p.ID.String()}
		to.set("spliced_routing_peer_channels", "A routing peer's channels that are open, online and announced.", peer, float64(p.Usable))
		to.set("spliced_routing_peer_htlcs", "HTLCs in flight on those channels.", peer, float64(p.HTLCs))
		to.set("spliced_routing_peer_spendable_sat", "What we can send over those channels.", peer, float64(p.Spendable)/1000)
		to.set("spliced_routing_peer_receivable_sat", "What we can receive over those channels.", peer, float64(p.Receivable)/1000)
	}
}

func collectChannels(to gauges, c *node.Census) {
	for status, n := range c.Channels {
		to.set("spliced_channels", "Channels that are not closed.", prometheus.Labels{"status": string(status)}, float64(n))
	}
	to.set("spliced_channels_evicted", "Open channels that are offline and idle, and so are kept only on disk.", nil, float64(c.Evicted))
	to.set("spliced_channels_alarmed", "Channels with an alarm.", nil, float64(c.Alarmed))
	to.set("spliced_recovery_needed", "1 while the node runs on a stale backup, and waits for `spliced recover`.", nil, float64(count(c.Recovery.Halted)))
	to.set("spliced_peers_connected", "Peers that are connected.", nil, float64(c.ConnectedPeers))
	if c.Settlements == nil {
		return
	}
	to.set("spliced_splices_waiting", "Splice requests that no settlement holds.", nil, float64(c.Settlements.Waiting))
	ages := map[string]float64{"preparing": 0, "unconfirmed": 0, "confirmed": 0}
	for _, s := range c.Settlements.Settlements {
		stage := "confirmed"
		if len(s.Released) == 0 {
			stage = "preparing"
		} else if s.Confirmations == 0 {
			stage = "unconfirmed"
		}
		ages[stage] = max(ages[stage], time.Since(s.Created).Seconds())
	}
	for stage, age := range ages {
		to.set("spliced_settlement_age_seconds", "The age of the oldest open settlement at that stage, or 0.", prometheus.Labels{"stage": stage}, age)
	}
}
