package channel

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/protocol/channel/base"
)

// Warded is a channel as the client of its watchtower sees it.
type Warded struct{ *Channel }

// towerState is what that client has told the channel. It is not stored, since each run asks the tower again.
type towerState struct {
	// failing says that the tower is silent, or that its last answer had a fault. alarm says why the channel is not guarded, once that is cause for one.
	failing bool
	alarm   string
	// holdsUntil is set while preimages wait for the tower.
	holdsUntil time.Time
	// held is what the tower has acknowledged, if confirmed is set. The rest are from its last Report, and height is zero before the first.
	confirmed     bool
	held          TowerMark
	height, since int32
	takesCoins    bool
	// sighted has what the tower says has spent the funding, and the outputs of that close. shown says that it knows that funding's script.
	sighted map[wire.OutPoint]chain.Receipt
	shown   bool
	// balance is ours in the peer's oldest unrevoked commitment at the last Mark, and gain is that Mark's.
	balance ln.Msat
	gain    uint64
	wallet  walletWord
}

// TowerMark changes whenever the tower has something new to learn.
type TowerMark struct {
	// Revoked counts the peer's secrets, and Gain those that it had given when our balance last rose.
	Revoked, Gain uint64
	// Claims is zero unless a settled payment has yet to leave the commitments, or to be claimed.
	Claims    ClaimsMark
	Shortfall ln.Sat
	OnChain   bool
	// Close is the mined one, or zero.
	Close chainhash.Hash
}

// ClaimsMark tells one set of claims from another.
type ClaimsMark struct {
	// Oldest is one more than the id of the first settled payment.
	Oldest          uint64
	local, remote   uint64
	settled, signed int
	newest          uint64
	onOurs          bool
	coins           chainhash.Hash
}

// NeedsTower reports whether the channel has commitments that could yet cost us money.
func (c Warded) NeedsTower() bool { return c.Stored() && !c.Recovers() && !c.Closed() }

// Funded reports whether the channel is worth one of the token's uses. A peer could propose any number that it never funds,
// so one that is taken on trust counts only from its first payment to us.
func (c Warded) Funded() bool {
	if c.Opening.OnTrustUnmined() {
		return c.commits.AckedBalance() > c.Opening.Start.Share || slices.ContainsFunc(c.commits.HTLCs(), c.unclaimed)
	}
	return c.Opening.Height != 0 || c.isOpen() || c.commits.AckedNumber() > 0
}

// Mark describes the channel now. It must follow each Save.
func (c Warded) Mark() TowerMark {
	c.tower.gain, c.tower.balance = c.lastGain(), c.commits.AckedBalance()
	return TowerMark{
		Revoked: c.commits.AckedNumber(), Gain: c.tower.gain, Claims: c.claimsMark(), Shortfall: c.shortfall(), OnChain: c.onChain(), Close: c.Progress().TxID,
	}
}

func (c Warded) lastGain() uint64 {
	if c.commits.AckedBalance() > c.tower.balance {
		return c.commits.AckedNumber()
	}
	return c.tower.gain
}

func (c Warded) claimsMark() (m ClaimsMark) {
	for _, h := range c.commits.HTLCs() {
		if c.unclaimed(h) {
			m.settled, m.Oldest = m.settled+1, cmp.Or(m.Oldest, h.ID+1)
		}
	}
	if m.settled == 0 {
		return m
	}
	m.local, m.remote, m.onOurs = c.commits.LocalNumber(), c.commits.RemoteNumber(), c.closesOnOurs()
	if m.onOurs {
		m.coins = c.resolver().monitor.TowerPlan().Digest
	}
	for _, f := range c.fundings() {
		m.newest = max(m.newest, f.KeyIndex)
		if f.Sent {
			m.signed++
		}
		if f.Got {
			m.signed++
		}
	}
	return m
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
func (c Warded) SetStanding(failing bool, alarm string) (changed bool) {
	changed = c.tower.failing != failing || c.tower.alarm != alarm
	c.tower.failing, c.tower.alarm, c.unsaved.view = failing, alarm, c.unsaved.view || changed
	return changed
}

// DoubtTower forgets what the tower has acknowledged.
func (c Warded) DoubtTower() {
	c.tower.confirmed, c.tower.held, c.unsaved.view = false, TowerMark{}, true
}

// TakeReport acts on the answer to an Update that said held, and reports whether the channel must be advanced. Nothing in it is taken on trust.
func (c Warded) TakeReport(held TowerMark, report *tower.Report) (changed bool) {
	t, status, sighted := &c.tower, c.guardStatus(), c.tower.sighted
	t.held, t.height, t.since, t.takesCoins = held, report.Height, report.Since, report.TakesCoins
	t.confirmed, t.sighted, t.shown = true, nil, false
	for _, s := range report.Sightings {
		i := slices.IndexFunc(c.fundings(), func(f *base.FundingOutput) bool { return f.OutPoint == s.Funding })
		if i >= 0 && t.sighted == nil { // Only one commitment can be mined.
			f := c.fundings()[i]
			t.sighted, t.shown = c.spendsIn(&s), s.Shown == tower.ScriptMark(bolt3.FundingScript(f.LocalKey, f.RemoteKey))
		}
	}
	changed = c.guardStatus() != status || !maps.Equal(t.sighted, sighted)
	c.unsaved.view = c.unsaved.view || changed
	return report.Newer != nil && c.takeNewer(report.Newer) || changed || c.AwaitsClaims()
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
