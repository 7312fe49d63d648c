package sim

import (
	"math"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
)

// corner is a part of the possible runs that plain seeds seldom reach. It changes the draws, and no check.
// The zero value is a plain seed.
type corner struct {
	name string
	// often names the faults and kinds of traffic that come four times as often each time that they are named,
	// and are never left out.
	often []string
	// long makes the storm a long one, and slow a slow one.
	long, slow bool
	// late has long outages end around the deadline of an HTLC.
	late bool
	// absent has peers stay away from a hub that is restored amid held forwards.
	absent bool
	// seedOnly restores that hub from its seed, in place of a backup.
	seedOnly bool
	// cheats has peers publish revoked commitments against a hub that has just been restored.
	cheats bool
	// small keeps a volley's payments near the price of a claim.
	small bool
	// newcomers has phones buy channels for their first payments.
	newcomers bool
	// payouts has phones queue many splice-outs, and be paid at swap-in addresses.
	payouts bool
	// arrivals has phones take payments as the pushes of splices. Elsewhere they lack that feature, as those of 0.3.0 do.
	arrivals bool
	// policies has phones buy room under a standing fee policy.
	policies bool
	// impostors has peers with no money name the fundings of others, show their notes, and hand the hub's messages back.
	impostors bool
	// staleBlocks has chain servers answer from blocks that they then lose.
	staleBlocks bool
	// blinded has half of the forwards go along blinded paths.
	blinded bool
	// treasury has the hub top up its first peer, and reclaim idle money from the others.
	treasury bool
	// absences has phones stay away with nothing under way, so that the hub evicts their channels.
	absences bool
	// public has the hub and half of its peers name each other as routing peers.
	public bool
	// lostCloses has peers force-close and then lose their disks.
	lostCloses bool
	// refunds has peers close or cheat while their HTLCs have delayed refunds.
	refunds bool
	// leaderless has peers cheat after the storm, while the hub's groups have no leader.
	leaderless bool
	// unclaimed ends with closeOnLeaderlessHub.
	unclaimed bool
	// towers gives the phones a watchtower, and has the hub rob them in place of the wind-up.
	towers bool
	// thieves, if there are any, stage a theft in place of the storm.
	thieves thieves
	// network has payments to a far node take the place of the whole run.
	network bool
	// splits has every run split the hub's shards, and override groups meanwhile.
	splits bool
	// repeats has clients retry forwards that a close has yet to decide, and others pay invoices that are paid.
	repeats bool
	// lossy takes one shard back, amid all its traffic, in place of a restore of the whole hub.
	lossy bool
	// vaults gives every phone a vault, and has it restored from there in place of a backup or its seed.
	vaults bool
	// rollbacks stages one of the vault in place of the storm, while a wallet is on two devices.
	rollbacks bool
}

// AnyCorner has each seed draw its own corner.
const AnyCorner = "any"

var corners = []corner{
	{name: "late-payees", long: true, late: true, often: []string{"suspend", "offline", "force-close"}},
	{name: "old-disks", long: true, late: true, often: []string{"old-phone", "peer-disk", "hub-disk"}},
	{name: "stale-hub", long: true, often: []string{"hub-rollback", "hub-rollback", "hub-rollback", "hub-rollback"}},
	{name: "small-claims", long: true, small: true, often: []string{"market", "force-close", "offline"}},
	{name: "hub-outages", long: true, late: true, often: []string{"long-death", "power-cut", "chain-server"}},
	{name: "closes-amid-splices", often: []string{"closes", "splices", "bumps", "reorg", "double-spend", "cheat"}},
	{name: "openings", often: []string{"opens", "opens", "closes", "crash", "disconnect", "reorg", "market"}},
	{name: "sidelines", slow: true, often: []string{"hub-disk", "partition", "isolate", "freeze", "crash"}},
	{name: "clocks", often: []string{"clock-jump", "clock-jump", "crash", "isolate", "suspend"}},
	{name: "first-payments", newcomers: true, often: []string{"reorg"}},
	{name: "absences", long: true, absences: true, often: []string{"hub-rollback"}},
	{name: "liars", often: []string{"lie", "lie"}},
	{name: "swarm"},
	{name: "thieving-hub", thieves: theHub},
	{name: "thieving-peers", thieves: somePeers},
	{name: "trampoline", network: true},
}

// namedCorners are run only by name. To draw them too would change the seeds of AnyCorner that tests have pinned.
var namedCorners = []corner{
	{name: "vaults", vaults: true, often: []string{"lost-phone"}},
	{name: "rollbacks", vaults: true, rollbacks: true},
	{name: "arrivals", newcomers: true, arrivals: true, often: []string{"reorg", "bumps", "double-spend"}},
	{name: "policies", newcomers: true, arrivals: true, policies: true, often: []string{"crash", "disconnect"}},
	{name: "impostors", newcomers: true, arrivals: true, impostors: true, often: []string{"reorg"}},
	{name: "stale-blocks", staleBlocks: true, often: []string{"splices", "settlements", "miners"}},
	{name: "blinded", blinded: true, often: []string{"payments", "crash", "force-close", "hub-rollback"}},
	{name: "towers", towers: true, often: []string{"splices", "bumps", "crash"}},
	{name: "delayed-refunds", long: true, refunds: true, often: []string{"splices", "bumps", "miners", "cheat"}},
	{name: "leaderless", leaderless: true, often: []string{"payments"}},
	{name: "unclaimed", unclaimed: true, often: []string{"payments"}},
	{name: "splits", splits: true, often: []string{"payments"}},
	{name: "repeats", long: true, late: true, repeats: true, often: []string{"payments", "opens", "force-close", "hub-rollback"}},
	{name: "lossy-overrides", long: true, lossy: true, often: []string{"hub-rollback", "hub-rollback", "hub-rollback", "hub-rollback"}},
	{name: "payouts", payouts: true, often: []string{"bumps", "market"}},
	{name: "treasury", treasury: true, newcomers: true, often: []string{"settlements"}},
	{name: "lost-closes", lostCloses: true, often: []string{"disconnect"}},
	{name: "public-channels", public: true, often: []string{"opens", "splices", "crash", "disconnect", "clock-jump"}},
	{name: "seed-hub", long: true, absent: true, seedOnly: true, often: []string{"hub-rollback", "hub-rollback", "hub-rollback", "hub-rollback"}},
	{name: "stale-cheats", cheats: true, often: []string{"hub-rollback", "hub-rollback", "hub-rollback"}},
	{name: "stale-deadlines", long: true, absent: true, often: []string{"hub-rollback", "hub-rollback", "hub-rollback", "hub-rollback"}},
}

// Corners returns the values that Options.Corner may have.
func Corners() (names []string) {
	for _, c := range slices.Concat(corners, namedCorners) {
		names = append(names, c.name)
	}
	return append(names, AnyCorner)
}

func (w *world) drawCorner() {
	if w.Corner == "" {
		return
	}
	// The draw is made in either case, so that a seed of AnyCorner replays under its corner's name too.
	w.corner = pick(w, corners...)
	for _, c := range slices.Concat(corners, namedCorners) {
		if c.name == w.Corner {
			w.corner = c
		}
	}
	w.count("seeds in corner " + w.corner.name)
	if w.corner.thieves != nobody {
		w.policy.ExpiryDelta = defaultExpiryDelta
		return
	}
	if w.corner.rollbacks {
		return
	}
	if w.corner.network {
		w.network, w.pace = &network{world: w}, 1
		return
	}
	extras := w.rand.IntN(3)
	if w.corner.often == nil {
		w.corner.long, w.corner.late, extras = w.oneIn(2), w.oneIn(2), extras+3
	}
	w.corner.small = w.corner.small || w.oneIn(3)
	for range extras {
		if extra := pick(w, slices.Concat(faults, longFaults, traffic)...).name; !w.dwellsOn(extra) {
			w.corner.often = append(slices.Clip(w.corner.often), extra)
		}
	}
	w.say("script", "THE CORNER IS %+v", w.corner)
}

func (w *world) dwellsOn(name string) bool { return slices.Contains(w.corner.often, name) }

// interval is the mean time between two events of a kind.
func (w *world) interval(f fault) time.Duration {
	if w.corner.absences && f.name == "splices" { // a request keeps its channel in memory
		f.every *= 8
	}
	if w.corner.arrivals && f.name == "splices" { // an open splice leaves no room for a push
		f.every *= 4
	}
	return f.every >> (2 * len(where(w.corner.often, func(name string) bool { return name == f.name })))
}

// untilDeadline draws a time from 20 blocks before the expiry of a young HTLC to 14 after, often within 3.
// It returns 0 if there is none.
func (w *world) untilDeadline() time.Duration {
	p := pick(w, where(w.payments, func(p *payment) bool { return p.tries > 0 && p.answer == nil && w.now-p.ordered < 2*time.Second })...)
	if p == nil {
		return 0
	}
	left := int64(p.height + int32(p.order.FinalDelta) - w.chain.Tip().Height)
	if len(p.order.Hints) > 0 && w.oneIn(4) {
		left += int64(p.expiryDelta())
	}
	return max(0, w.blocks(left)+pick(w, w.between(w.blocks(-20), w.blocks(14)), w.between(w.blocks(-3), w.blocks(3))))
}

// volleyAmount is even in its logarithm: from dust to a fifth of a large channel.
func (w *world) volleyAmount() ln.Msat {
	if w.corner.small {
		return ln.Msat(300_000 * math.Pow(50, w.rand.Float64()))
	}
	return ln.Msat(50_000 * math.Pow(8000, w.rand.Float64()))
}
