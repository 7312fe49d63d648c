package channel

import (
	"fmt"
	"slices"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/channel/commitments"
	"harborlane.example/spliced/internal/protocol/onchain"
)

// A channel is guarded only if its phone could stop for good now. That takes evidence of each of these:
//
//   - Every commitment that the peer could publish has a branch for the tower (guardStatus).
//   - The tower's last answer was sound, and covers every gain and every settled payment (lacksNothing).
//   - The tower has seen the close, or has read every block that could hide one, and its claims could be mined (Gap).

// Gap is a reason why a tower that has all our state might still not save the channel. The zero value is none.
type Gap struct {
	Reason string
	// Lasting says that asking the tower again is no cure.
	Lasting bool
}

// guardStatus goes by the funding's first commitment. An earlier form has no branch for the tower, and stays valid until a splice locks.
func (c *Channel) guardStatus() op.GuardStatus {
	switch w := (Warded{c}); {
	case !c.env.HasTower || !w.NeedsTower():
		return op.NoTower
	case c.RemoteTowerCutover == 0:
		return op.GuardAwaitsPeer
	case !c.RemoteTowerCutover.Covers(c.Funding.Since):
		return op.GuardAwaitsSplice
	case c.tower.confirmed && !c.tower.failing && w.lacksNothing() && w.Gap() == Gap{}:
		return op.Guarded
	}
	return op.GuardAwaitsTower
}

// towerAlarm ends with the need for a tower.
func (c *Channel) towerAlarm() string {
	if !(Warded{c}).NeedsTower() {
		return ""
	}
	return c.tower.alarm
}

// lacksNothing lets the tower be without the secrets since our last gain, whose commitments leave us no less than we have.
func (c Warded) lacksNothing() bool {
	held, claims := &c.tower.held, c.claimsMark()
	return held.Revoked >= c.lastGain() && (claims == ClaimsMark{} || claims == held.Claims)
}

// Gap goes by the tower's last Report.
func (c Warded) Gap() Gap {
	t, closed := &c.tower, c.Progress()
	switch {
	case t.height == 0:
	case closed.Height == 0 && t.sighted != nil:
		return Gap{Reason: "the watchtower reports a close of this channel that the chain servers do not show; name another server"}
	case closed.Height == 0 && c.mayHaveMissedClose():
		return Gap{Reason: fmt.Sprintf("the watchtower has read the chain only from block %d, so it would miss an earlier close that the chain servers hide", t.since)}
	case closed.Height != 0 && closed.Height <= t.height && t.sighted[closed.Funding].ID != closed.TxID && c.leavesWork():
		return Gap{Reason: "the watchtower has not seen this channel's close, and will not act on it; keep the wallet running"}
	}
	if n := c.outOfTowersReach(); n > 0 {
		const reason = "the watchtower cannot pay the market for the claims of %d payments on this wallet's own commitment; keep the wallet running"
		return Gap{Reason: fmt.Sprintf(reason, n), Lasting: !c.resolver().monitor.AwaitsCoins()}
	}
	return Gap{}
}

// mayHaveMissedClose reports whether a commitment that can still be punished could be in a block that neither we nor the tower have read whole.
func (c Warded) mayHaveMissedClose() bool {
	t := &c.tower
	earliest := max(c.Funding.ConfirmedAt, c.Opening.Since, max(c.env.Tip, t.height)+1-int32(c.Remote.Delay))
	if !c.env.Light {
		earliest = max(earliest, c.env.Height+1)
	}
	return t.since > earliest
}

// leavesWork reports whether the mined close has anything for a tower to punish or claim.
func (c Warded) leavesWork() bool {
	return c.Progress().Kind == onchain.Revoked || slices.ContainsFunc(c.commits.HTLCs(), c.unclaimed)
}

// unclaimed reports whether an HTLC is a settled payment to us that has an output, or may get one, and that no block has claimed.
func (c Warded) unclaimed(h *commitments.HTLC) bool {
	r := c.resolver()
	return h.Incoming && h.Preimage != nil && c.HasOutput(h.Amount) && (r == nil || r.monitor == nil || r.monitor.Claimable(h.ID))
}

// closesOnOurs reports whether our own commitment is mined, or is out and may be.
func (c Warded) closesOnOurs() bool {
	r := c.resolver()
	if r == nil || r.monitor == nil {
		return false
	}
	kind := r.monitor.ClosedAs()
	return kind == onchain.Ours || kind == onchain.Unspent && r.monitor.Published()
}

// dearest is the feerate that a claim must pay to count.
func (c Warded) dearest() ln.FeeRate { return max(c.env.Market(), c.env.Dearest) }

// underpaid lists the payments whose second stages on our commitment need a coin.
func (c Warded) underpaid() (ids []uint64) {
	market := c.dearest().Fee(bolt3.FixedKeys.SuccessWeight())
	for _, h := range c.commits.HTLCs() {
		if !h.Bonded && h.FeeOn(true) < market && c.watch.WorthWaitingFor(h) && c.unclaimed(h) {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// outOfTowersReach counts those for which the tower has been left no claim with a coin, once our commitment is out.
func (c Warded) outOfTowersReach() int {
	if !c.closesOnOurs() {
		return 0
	}
	ids := c.underpaid()
	if plan := c.resolver().monitor.TowerPlan(); c.tower.takesCoins && plan.Rate >= c.dearest() {
		ids = slices.DeleteFunc(ids, func(id uint64) bool { return slices.Contains(plan.IDs, id) })
	}
	return len(ids)
}

// closedUnseen reports whether the tower has shown that the funding is spent, or that the peer helps it to say so.
// A payment would then be lost, so the channel takes none.
func (c *Channel) closedUnseen() bool { return c.tower.shown }

// movesToTowerKeys reports whether the peer is still to bring in its branch for our tower. That takes two of its revocations, and a splice
// that came first would leave the channel unguarded. A peer that has not done so by then will not on this connection.
func (s *session) movesToTowerKeys() bool {
	c, acked := s.c, s.c.commits.AckedNumber()
	return c.env.HasTower && !c.RemoteTowerCutover.Covers(acked) && acked < s.owed+2 &&
		commitments.FormatFor(s.conn.Init) >= commitments.Fixed && s.conn.Init.Has(lnwire.TowerKeys) && !c.pause.Paused() && !c.Closing.Wanted
}
