package settlement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/protocol/letters"
	"harborlane.example/spliced/internal/protocol/splice"
	"harborlane.example/spliced/internal/protocol/wallet"
)

// phase is what a settlement is waiting for.
type phase uint8

const (
	funding    phase = iota // a hub coin
	queued                  // its turn for a round
	regrouping              // nothing; only format 4 stores it
	calling                 // Parts
	checking                // our own look at the inputs
	drafting                // the members' look at the draft
	committing              // commitment signatures
	asking                  // input signatures
	watching                // the chain, or a bump
	finished
)

// record is the stored state of a settlement, apart from its members and transactions.
type record struct {
	ID      uint64    `cbor:"1,keyasint"`
	Roll    uint64    `cbor:"2,keyasint"`
	Created time.Time `cbor:"3,keyasint"`
	Phase   phase     `cbor:"4,keyasint"`
	// Quoted is the members' rate. FeeRate is the highest that has been ordered.
	Quoted  ln.FeeRate `cbor:"5,keyasint"`
	FeeRate ln.FeeRate `cbor:"6,keyasint"`
	// RoundRate is that of the replacement under way. A later bump gets a transaction of its own.
	RoundRate ln.FeeRate `cbor:"7,keyasint,omitzero"`
	// Coins are the hub's. Every round spends them all, so every round conflicts with every other.
	Coins  []wallet.Coin `cbor:"8,keyasint"`
	Change []byte        `cbor:"9,keyasint"`
	// PoolShort is how many coins the wallet lacked of poolSize at the first draft.
	PoolShort int `cbor:"10,keyasint"`
	// Each round cuts Anchors coins of AnchorCoin from the change, for the wallet's anchor reserve.
	Anchors    int    `cbor:"11,keyasint"`
	AnchorCoin ln.Sat `cbor:"12,keyasint"`
	// ChildRate is the highest that has been ordered by child, and ChildDue says that one may be needed.
	// ChildCoins pay for it when the change cannot.
	ChildRate  ln.FeeRate    `cbor:"13,keyasint"`
	ChildDue   bool          `cbor:"14,keyasint"`
	ChildCoins []wallet.Coin `cbor:"15,keyasint"`
	// Budget is the most that the hub pays, unless it is zero. ReleasedAt is the tip at the first release.
	Budget     ln.Sat `cbor:"16,keyasint"`
	ReleasedAt int32  `cbor:"17,keyasint"`
	// FundingSince is the height at which the wait for a coin began.
	FundingSince int32 `cbor:"18,keyasint"`
	// Rounds counts the drafts, and Failures those that lost a member after channels had paused, or after several drafts.
	Rounds   uint32 `cbor:"19,keyasint"`
	Failures uint32 `cbor:"20,keyasint"`
	// TakeUps counts the replacements that were made only for members that came Back.
	TakeUps int `cbor:"21,keyasint,omitzero"`
	// Rescuing says that the last round began because a block had beaten the newest transaction.
	Rescuing bool `cbor:"22,keyasint,omitzero"`
	// Hasty says that the last replacement ran out of time for a member that was connected.
	Hasty bool `cbor:"23,keyasint,omitzero"`
	// Refusal says what the mempool has refused since the last block.
	Refusal string `cbor:"24,keyasint,omitzero"`
	// Asks counts the rounds that have asked for input signatures, also those of the settlement that it was split from.
	Asks int `cbor:"25,keyasint,omitzero"`
	// Waited is how long this step is known to have waited, under all its leaders.
	Waited time.Duration `cbor:"26,keyasint,omitzero"`
	// Asked is set once any member may hold a signed candidate.
	Asked    bool     `cbor:"27,keyasint"`
	Draft    *draft   `cbor:"28,keyasint"`
	Released []*draft `cbor:"29,keyasint"`
	Reason   string   `cbor:"30,keyasint"`
	// Logged is the status in its last event.
	Logged op.SettlementStatus `cbor:"31,keyasint"`
	// Stale says that it was open on a disk that has been found stale.
	Stale bool `cbor:"40,keyasint,omitzero"`
}

// draft is one round's transaction.
type draft struct {
	TxID    chainhash.Hash `cbor:"1,keyasint"`
	Members int            `cbor:"2,keyasint"`
	FeeRate ln.FeeRate     `cbor:"3,keyasint"`
	// HubFee is the part of Fee that no splice pays for.
	Fee    ln.Sat    `cbor:"4,keyasint"`
	HubFee ln.Sat    `cbor:"5,keyasint"`
	Weight ln.Weight `cbor:"6,keyasint"`
	// Height is the tip at which its inputs were looked up.
	Height int32 `cbor:"7,keyasint,omitzero"`
	// At and Fate are set once it is released.
	At    time.Time  `cbor:"8,keyasint"`
	Fate  chain.Fate `cbor:"9,keyasint"`
	Child child      `cbor:"10,keyasint"`
	tx    *wire.MsgTx
}

func (d *draft) holds(m *member) bool {
	return slices.ContainsFunc(d.tx.TxIn, func(in *wire.TxIn) bool { return in.PreviousOutPoint == m.Part.Spends })
}

// member is the stored state of one channel in a settlement.
type member struct {
	letters.Waiter `cbor:"1,keyasint"`
	Part           *splice.Part `cbor:"2,keyasint"`
	// Draws is what the hub's share takes from the settlement's coins.
	Draws ln.Sat `cbor:"3,keyasint,omitzero"`
	// Done is the last step that it has taken in this round.
	Done      letters.Step     `cbor:"4,keyasint"`
	Witnesses []wire.TxWitness `cbor:"5,keyasint"`
	// LeftOut says why it is not in this round. It comes back for a later bump if it was only Offline.
	LeftOut string   `cbor:"6,keyasint"`
	Offline bool     `cbor:"7,keyasint"`
	Absence *absence `cbor:"8,keyasint,omitzero"`
	// Missed says that it was waited for in vain, and has taken no step since.
	Missed bool `cbor:"9,keyasint,omitzero"`
	// Slept says that it has come when woken. Hurried says that it was left out with no time to, and Back
	// that it has come since.
	Slept   bool `cbor:"10,keyasint,omitzero"`
	Hurried bool `cbor:"11,keyasint,omitzero"`
	Back    bool `cbor:"12,keyasint,omitzero"`
	// Came says that it has taken a step for which it had to be woken, connected or not.
	Came bool `cbor:"13,keyasint,omitzero"`
	// Recalled says that Part is newer than the draft. Recalls counts the rounds in which it was.
	Recalled bool `cbor:"14,keyasint,omitzero"`
	Recalls  int  `cbor:"15,keyasint,omitzero"`
	// Objection is its complaint about this draft. Objections counts those that we could not confirm.
	Objection  string `cbor:"16,keyasint"`
	Objections int    `cbor:"17,keyasint"`
	// Released says that it is in a transaction that has been broadcast.
	Released bool `cbor:"18,keyasint"`

	// heard is when it last took a step for this transaction. prompt says that it gets no time to be woken in this one.
	heard  time.Time
	prompt bool
	// dozed says that it has fallen silent after a step, and come when woken.
	dozed bool
}

type settlement struct {
	record
	c         *Coordinator
	members   []*member
	byChannel map[ln.ShortID]*member

	// deadline ends the wait for members that have not reported, in the step that began then.
	began, deadline time.Time
	// waitUntil ends this step's wait for sleepers, and the others all those before the next release. A new
	// leader has another clock, so it starts them afresh, less what the step has Waited up to counted.
	waitUntil, waitsEnd, lastWaitEnd, counted time.Time
	// echoes has one for each shard that has been waited for.
	echoes   map[group.Index]*echo
	nextEcho time.Time
	// overtime says that this step has kept the others waiting for a sleeper.
	overtime bool
	// stepEnd is when the last of them has had its time, sleepers included.
	stepEnd        time.Time
	check          *inputsChecked
	dirty, seeking bool
	// resendAt is the first height for another try at a transaction that the wallet lacks. unopposed says that
	// this round is such a try, and has nothing in the mempool to outbid.
	resendAt  int32
	unopposed bool
	// rivalled says that the mempool last held another spend of a member's input. retryAt is the first height for a further round without that member.
	rivalled bool
	retryAt  int32
}

// fundingBlocks is how long a settlement waits for the hub to have a free coin, while no other gets one either.
const fundingBlocks = 12

// These are the reasons for which a child takes the place of a replacement.
const (
	noMembers       = "no member is left"
	spoiledTooOften = "members have withheld their signatures too often, so a child makes its bumps"
)

func (c *Coordinator) begin(members []*member, rate ln.FeeRate, budget ln.Sat) *settlement {
	id := c.newID()
	s := c.adopt(record{ID: id, Roll: id, Created: c.Feed.Date(c.Env.Now()), Quoted: rate, FeeRate: rate, Budget: budget, FundingSince: c.present()}, members)
	for _, m := range members {
		s.saveMember(m)
	}
	s.dirty = true
	return s
}

func (c *Coordinator) adopt(r record, members []*member) *settlement {
	s := &settlement{record: r, c: c, members: members, byChannel: make(map[ln.ShortID]*member, len(members)), echoes: map[group.Index]*echo{}}
	for _, m := range members {
		s.byChannel[m.Channel] = m
	}
	c.open = append(c.open, s)
	return s
}

// owner is the name under which the wallet holds the hub's coins.
func (s *settlement) owner() string { return fmt.Sprintf("settlement %d", s.ID) }

func (s *settlement) where(match func(*member) bool) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !match(m) })
}

// present returns the members of this round.
func (s *settlement) present() []*member {
	return s.where(func(m *member) bool { return m.LeftOut == "" })
}

func (s *settlement) order(step letters.Step, members []*member) {
	o := letters.Order{Step: step, Roll: s.Roll}
	if s.ID != s.Roll {
		o.Half = s.ID
	}
	if s.c.Wait > 0 {
		// A member that can no longer be waited for is still woken, to hear that.
		o.Wait = max(s.waitUntil.Sub(s.c.Env.Now()), time.Millisecond)
	}
	if step == letters.Call {
		o.FeeRate = s.Quoted
	} else {
		o.TxID = s.Draft.TxID
	}
	if step == letters.Draft {
		o.Tx, o.Height = s.c.Env.Get(txKey(s.ID, s.Draft.TxID)), s.Draft.Height
	}
	s.c.order(o, members)
}

func (s *settlement) dismiss(members []*member, reason string) {
	s.c.order(letters.Order{Step: letters.End, Roll: s.Roll, Reason: reason}, members)
}

// confirmed returns the released transaction that is in a block, if any.
func (s *settlement) confirmed() *draft {
	for _, d := range s.Released {
		if d.Fate.ConfirmedAt != 0 {
			return d
		}
	}
	return nil
}

func (s *settlement) newest() *draft { return s.Released[len(s.Released)-1] }

// standing returns the released transaction that the wallet counts: the newest that no block has beaten, if there is one.
func (s *settlement) standing() *draft {
	for _, d := range slices.Backward(s.Released) {
		if d.Fate.ConflictAt == 0 {
			return d
		}
	}
	return s.newest()
}

func (s *settlement) block(b *chain.Block) (changed bool) {
	// An answer from before this block would hide a spend that no draft is yet watching for.
	spent := func(o wire.OutPoint) bool { return b.Spender(o) != nil }
	if s.check != nil && (s.check.waitForBlock || slices.ContainsFunc(s.check.asked, spent)) {
		s.check = nil
	}
	for _, d := range s.drafts() {
		changed = d.Fate.Apply(b, d.TxID, d.tx) || changed
	}
	if s.Refusal != "" { // the wallet offers it again
		s.Refusal, changed = "", true
	}
	changed = s.loseChildCoins() || changed
	changed = s.chase(b) || changed
	changed = s.seekUnsent(b) || changed
	s.dirty = s.dirty || changed
	return changed
}

func (s *settlement) bump(r *op.BumpSettlement) *op.Error {
	rate, method := r.FeeRate, r.Method
	if rate == s.FeeRate || rate == s.ChildRate && (method == op.BumpChild || s.Reason != "") {
		return nil
	}
	if s.confirmed() != nil {
		return op.Errorf(op.Conflict, "settlement %d is already in a block", s.ID)
	}
	if least := splice.ReplacingFeeRate(s.highest()); rate < least {
		return op.BadField("fee_rate_sat_per_vbyte", "a bump must pay at least %.2f sat/vB", least.SatPerVByte()+0.005)
	}
	if err := s.checkBudget(r); err != nil {
		return err
	}
	s.dirty = true
	if method == op.BumpChild {
		s.ChildRate, s.ChildDue = rate, true
	} else {
		s.FeeRate, s.Reason = rate, ""
	}
	return nil
}

// advance takes every step that needs no further input.
func (s *settlement) advance() {
	for {
		before := s.Phase
		switch d := s.confirmed(); {
		case s.Phase == finished:
		case d != nil && chain.Depth(d.Fate.ConfirmedAt, s.c.Height()) >= chain.FinalDepth:
			s.finish("")
		case d != nil && s.Phase != watching && s.Phase != asking:
			// The round can no longer confirm, so it must pause nobody else.
			s.abortRound()
			s.enter(watching)
		case s.Phase == funding:
			s.fund()
		case s.Phase == queued:
		case s.Phase == regrouping:
			s.enter(calling)
		case s.Phase == checking:
			s.checkInputs()
		case s.Phase == watching:
			s.watch()
		default:
			s.collect()
		}
		if s.Phase == before {
			return
		}
	}
}

func (s *settlement) enter(p phase) {
	s.Phase, s.dirty, s.check, s.deadline, s.stepEnd, s.Waited = p, true, nil, time.Time{}, time.Time{}, 0
	s.nextEcho = s.sendEchoes(nil)
	if step := stepOf(p); step != 0 {
		s.startWaiting()
		s.startWakeWait()
		s.reviewMembers()
		s.order(step, s.present())
	}
}

// fund finds the coin that every round will spend.
func (s *settlement) fund() {
	// A coin that can pay for several bumps is best, but any will do.
	weight, drawn := ln.Weight(len(s.members))*2*splice.ChannelWeight, s.drawn()
	switch {
	case !s.rationed() && (s.reserve(drawn+max(8*s.FeeRate.Fee(weight), 2*splice.MinHubChange), 1) == nil || s.reserve(drawn+splice.MinHubChange, splice.MaxCoins) == nil):
		s.Reason = ""
		s.enter(queued)
		s.c.head.FundedAt = s.c.Height()
		s.c.saveHead()
	case s.c.Height() >= max(s.FundingSince, s.c.head.FundedAt)+fundingBlocks:
		s.finish("the hub's wallet has no free, confirmed coin")
	case s.Reason == "":
		s.Reason, s.dirty = "waiting for a free, confirmed coin in the hub's wallet", true
	}
}

func (s *settlement) reserve(amount ln.Sat, maxCoins int) *op.Error {
	coins, err := s.c.Wallet.Reserve(s.owner(), wallet.Need{Amount: amount, FeeRate: s.FeeRate, MaxCoins: maxCoins})
	if err == nil {
		s.Coins, s.dirty = append(s.Coins, coins...), true
	}
	return err
}

// watch starts another round if a bump is due or the newest transaction can no longer confirm.
func (s *settlement) watch() {
	d := s.newest()
	dropped := func(m *member) bool { return m.Back && !d.holds(m) }
	if s.confirmed() == nil && s.TakeUps < maxTakeUps && slices.ContainsFunc(s.members, dropped) {
		s.TakeUps++
		s.replace()
		return
	}
	if s.confirmed() != nil || s.FeeRate <= d.FeeRate && d.Fate.ConflictAt == 0 {
		s.seekParent()
		return
	}
	if s.Rescuing && s.Reason != "" && d.Fate.ConflictAt != 0 {
		// The round that was to replace it failed. Give up once no released transaction can come back.
		alive := func(d *draft) bool { return chain.Depth(d.Fate.ConflictAt, s.c.Height()) < chain.FinalDepth }
		if !slices.ContainsFunc(s.Released, alive) {
			s.finish(s.Reason)
		} else {
			s.seekParent()
		}
		return
	}
	s.replace()
}

// replace starts a round after a release, and gives the members that were offline another chance.
func (s *settlement) replace() {
	for _, m := range s.members {
		m.heard = time.Time{} // it was free to go
		if m.Offline && m.Released {
			m.LeftOut, m.Offline, m.Hurried, m.Back = "", false, false, false
			s.saveMember(m)
		}
	}
	s.RoundRate, s.Rescuing, s.Hasty, s.unopposed = s.FeeRate, s.newest().Fate.ConflictAt != 0, false, false
	s.enter(queued)
}

// giveUp ends a round that cannot be completed. Whatever was released before it stands.
func (s *settlement) giveUp(reason string) {
	if len(s.Released) == 0 {
		s.finish(reason)
		return
	}
	s.c.Log.Warn("settlement was not replaced", "settlement", s.ID, "reason", reason)
	if (s.Hasty && reason == noMembers || reason == spoiledTooOften) && s.FeeRate > s.newest().FeeRate {
		s.ChildRate, s.ChildDue = s.highest(), true // which needs none
	}
	s.FeeRate, s.RoundRate, s.Reason = s.newest().FeeRate, 0, "not replaced: "+reason
	s.rest()
}

// finish ends the settlement: locked, or abandoned for the given reason.
func (s *settlement) finish(reason string) {
	s.abortRound()
	s.dismiss(s.members, reason)
	if reason != "" {
		s.c.Log.Warn("settlement abandoned", "settlement", s.ID, "reason", reason)
	}
	if reason != "" && s.Asked {
		// Members keep what they have signed until one of its inputs is spent.
		s.c.Wallet.Refunder.Refund(s.Coins, s.FeeRate, cmp.Or(s.Budget, ln.MaxMoney))
	}
	s.c.Wallet.Release(s.owner())
	s.c.Wallet.Earmark(s.owner(), 0)
	s.Reason = reason
	s.enter(finished)
}
