package channel

import (
	"cmp"
	"slices"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
)

// Warded is a channel as the client of its watchtower sees it.
type Warded struct{ *Channel }

// towerState is what that client has told the channel. It is not stored, since each run asks the tower again.
type towerState struct {
	// confirmed says that the tower has answered and keeps up, and trouble says why not, once that is cause for alarm.
	confirmed bool
	trouble   string
	// sighted has what the tower says has spent the funding, and the outputs of that close.
	sighted map[wire.OutPoint]chain.Receipt
}

// TowerMark changes whenever the tower has something new to learn.
type TowerMark struct {
	Revoked uint64
	// Balance is ours in the peer's oldest unrevoked commitment.
	Balance ln.Msat
	// Claims is zero unless a settled payment is still in a commitment.
	Claims    ClaimsMark
	Shortfall ln.Sat
	OnChain   bool
}

// ClaimsMark tells one set of claims from another.
type ClaimsMark struct {
	// Oldest is one more than the id of the first settled payment.
	Oldest          uint64
	local, remote   uint64
	settled, signed int
	newest          uint64
}

// NeedsTower reports whether the channel has commitments that could yet cost us money.
func (c Warded) NeedsTower() bool { return c.Stored() && !c.Recovers() && !c.Closed() }

// Funded reports whether the channel is worth one of the token's uses. A peer could propose any number that it never funds.
func (c Warded) Funded() bool {
	return c.Opening.Height != 0 || c.isOpen() || c.commits.AckedNumber() > 0
}

// Mark describes the channel now.
func (c Warded) Mark() TowerMark {
	m := TowerMark{Revoked: c.commits.AckedNumber(), Balance: c.commits.AckedBalance(), Shortfall: c.shortfall(), OnChain: c.onChain()}
	for _, h := range c.commits.HTLCs() {
		if h.Incoming && h.Preimage != nil && c.HasOutput(h.Amount) {
			m.Claims.settled, m.Claims.Oldest = m.Claims.settled+1, cmp.Or(m.Claims.Oldest, h.ID+1)
		}
	}
	if m.Claims.settled == 0 {
		return m
	}
	m.Claims.local, m.Claims.remote = c.commits.LocalNumber(), c.commits.RemoteNumber()
	for _, f := range c.fundings() {
		m.Claims.newest = max(m.Claims.newest, f.KeyIndex)
		if f.Sent {
			m.Claims.signed++
		}
		if f.Got {
			m.Claims.signed++
		}
	}
	return m
}

// shortfall is what a close, or one that is put off for want of it, lacks in coins. No coin ends the wait of a disk that may be old.
func (c Warded) shortfall() (lacks ln.Sat) {
	r := c.resolver()
	if r != nil && r.Progress.NeedsCoins {
		lacks = r.askedFor
	}
	deferred := func(h *commitments.HTLC) bool {
		return h.Incoming && h.Preimage != nil && c.watch.WorthWaitingFor(h) && c.watch.LacksCoin(h) && (r != nil && r.awaitsCoin() || r == nil && c.watch.ReliesOnWindow(h) && !c.Guard.MayBeOld())
	}
	if r != nil && r.Progress.NeedsCoins && lacks == 0 || slices.ContainsFunc(c.commits.HTLCs(), deferred) {
		lacks = max(lacks, c.position().CoinsNeeded())
	}
	return lacks
}

// TowerTerms gives away the tower's key, which cannot be taken back.
func (c Warded) TowerTerms(payout []byte) tower.Terms {
	return tower.Terms{
		Secret: c.secrets().Tower(&c.Local.Basepoints), Revocation: c.Local.Revocation, Delayed: c.Remote.Delayed, Delay: c.Remote.Delay,
		Mask: bolt3.First(&c.Local.Party, &c.Remote.Party, c.Opener), Payout: payout,
	}
}

// TowerUpdate has the peer's secrets, and no claims.
func (c Warded) TowerUpdate() *tower.Update {
	return &tower.Update{Revoked: c.commits.Revocations().Clone(), Newest: max(c.commits.LocalNumber(), c.commits.RemoteNumber())}
}

// SetStanding takes what the client knows of the tower, and reports whether that is news.
func (c Warded) SetStanding(confirmed bool, trouble string) (changed bool) {
	changed = c.tower.confirmed != confirmed || c.tower.trouble != trouble
	c.tower.confirmed, c.tower.trouble, c.unsaved.view = confirmed, trouble, c.unsaved.view || changed
	return changed
}

// TakeReport acts on what the tower has seen, and reports whether the channel must be advanced. Nothing in it is taken on trust.
func (c Warded) TakeReport(report *tower.Report) (changed bool) {
	c.tower.sighted = nil
	for _, s := range report.Sightings {
		ours := slices.ContainsFunc(c.fundings(), func(f *base.FundingOutput) bool { return f.OutPoint == s.Funding })
		if ours && c.tower.sighted == nil { // Only one commitment can be mined.
			c.tower.sighted = c.spendsIn(&s)
		}
	}
	return report.Newer != nil && c.takeNewer(report.Newer)
}

// spendsIn leaves out any that is older than the channel, whose proof could take every header since the first block.
func (c Warded) spendsIn(s *tower.Sighting) map[wire.OutPoint]chain.Receipt {
	spends, spent := map[wire.OutPoint]chain.Receipt{}, append([]wire.OutPoint{s.Funding}, s.Spent...)
	for i, tx := range s.Txs[:min(len(s.Txs), len(spent), tower.MaxSighted)] {
		if tx.Height >= c.Opening.Since-chain.RecheckDepth {
			spends[spent[i]] = tx
		}
	}
	return spends
}

// takeNewer stops a channel whose disk is old, and lets it punish what the lost state saw revoked.
func (c Warded) takeNewer(newer *bolt3.Revocations) (changed bool) {
	r := c.resolver()
	if r != nil && newer.Count() <= r.frozen.Revocations.Count() || !c.commits.ProvesLoss(newer) {
		return false
	}
	c.Guard.Contradict()
	if r != nil && !r.monitor.Published() {
		c.Guard.Freeze(c.env.Height, c.env.Watched)
	}
	c.fail("the watchtower has later secrets than this disk: waiting for the peer to close")
	if r = c.resolver(); r == nil {
		return false
	}
	r.frozen.Revocations, r.unsavedFrozen = *newer, true
	return true
}

// guardStatus goes by the funding's first commitment. An earlier form has no branch for the tower, and stays valid until a splice locks.
func (c *Channel) guardStatus() op.GuardStatus {
	switch {
	case !c.env.HasTower || !(Warded{c}).NeedsTower():
		return op.NoTower
	case c.RemoteTowerCutover == 0:
		return op.GuardAwaitsPeer
	case !c.RemoteTowerCutover.Covers(c.Funding.Since):
		return op.GuardAwaitsSplice
	case !c.tower.confirmed:
		return op.GuardAwaitsTower
	}
	return op.Guarded
}
