package shard

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard/service"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/tower"
	"harborlane.example/spliced/internal/protocol/channel"
	"harborlane.example/spliced/internal/protocol/wallet"
)

const (
	// towerLeisure is how long secrets wait that protect no gain of ours.
	towerLeisure = time.Minute
	// towerPatience is how long an answer may take, before a run ends without it and the channel stops counting as guarded.
	towerPatience = 3 * time.Second
	// towerHeartbeat is how often an idle channel asks what the tower has seen.
	towerHeartbeat = 10 * time.Minute
	// towerRetryAfter is the least wait before a failed Update is repeated.
	towerRetryAfter = time.Second
	// towerAlarmAfter is how long a tower may fail, lag or be silent before that is an alarm. Retries double up to it.
	towerAlarmAfter = 30 * time.Second
	// towerLag is the blocks by which a tower may be behind us.
	towerLag = 6
)

// towerClient is the service that keeps a phone's watchtower up to date. It stores nothing of a channel, and each run begins with an
// Update for every channel. An Update waits for our own disk, but not for a vault, which could otherwise switch the tower off.
type towerClient struct {
	*host
	wards  []*ward
	payout []byte
	// named says that the store has the TowerName.
	named bool
	// dutyAt is the last call of duty.
	dutyAt time.Time
}

// ward is one channel's standing with the tower.
type ward struct {
	*entry
	// seen is the channel at the last Step, tried is what the last Update said, and told is what the tower has acknowledged.
	seen, tried, told channel.TowerMark
	registered        bool
	// flying is the Update whose answer we await, or nil. leftOut counts the payments for whose claims it had no room.
	flying  *tower.Update
	leftOut int
	// dueAt is when the next Update should leave. sentAt and answeredAt are the last one's.
	dueAt, sentAt, answeredAt time.Time
	// fault is what was wrong with the last answer, or with the wait for one. retry is the present wait before a repeat.
	fault channel.Gap
	retry time.Duration
	// troubleSince is when that fault or a gap of the channel's began.
	troubleSince time.Time
}

// towerAnswer is the event for the end of an Update.
type towerAnswer struct {
	ward   *ward
	to     *tower.Update
	report *tower.Report
	err    error
}

// towerHangUp is the event for the end of the connection on which the tower has answered.
type towerHangUp struct{ ward *ward }

func (s *towerClient) start(r *service.Registry) {
	if s.Tower == nil {
		return
	}
	s.payout = bolt3.KeyOutput(curve.Public(s.Ring.Wallet(wallet.TowerPayout.Change, wallet.TowerPayout.Index)))
	service.OnEvent(r, s.answered)
	service.OnEvent(r, s.hungUp)
	r.OnStep(service.Finish, s.review)
	r.OnBlock(s.block)
}

// note follows each saving of a channel.
func (s *towerClient) note(e *entry) {
	c := channel.Warded{Channel: e.Channel}
	if s.Tower == nil || !c.NeedsTower() || e.ward == nil && !c.Funded() {
		return
	}
	now := s.shared.Now
	if e.ward == nil {
		e.ward = &ward{entry: e, dueAt: now, seen: c.Mark()}
		s.wards = append(s.wards, e.ward)
	}
	w, mark := e.ward, c.Mark()
	was := w.seen
	switch {
	case mark == was:
	case mark.Gain > was.Gain, mark.Shortfall > 0 && was.Shortfall == 0, mark.OnChain != was.OnChain, mark.Close != was.Close:
		w.hasten(now)
	default:
		w.hasten(now.Add(towerLeisure))
	}
	w.seen = mark
}

// nextAt is when the next Update leaves. A claim leaves with its preimage, since the phone may be killed next.
func (w *ward) nextAt() time.Time {
	soonest := w.sentAt.Add(tower.UpdateEvery)
	if w.seen.Claims.Oldest != 0 && w.seen.Claims != w.tried.Claims {
		return soonest
	}
	return group.Later(w.dueAt, soonest)
}

func (w *ward) hasten(to time.Time) { w.dueAt = group.Sooner(w.dueAt, to) }

// block has a light phone that may be blind ask at once, since the tower may have seen what its servers cannot show.
func (s *towerClient) block(*chain.Block) (changed bool) {
	for _, w := range s.wards {
		if s.light() && (s.shared.ChainUnsynced || w.seen.OnChain) || w.seen.Shortfall > 0 {
			w.hasten(s.shared.Now)
		}
	}
	return false
}

func (s *towerClient) review() (due time.Time) {
	s.storeName()
	s.wards = slices.DeleteFunc(s.wards, func(w *ward) bool {
		over := w.gone || !channel.Warded{Channel: w.Channel}.NeedsTower()
		if over {
			w.ward = nil
		}
		return over
	})
	now := s.shared.Now
	for _, w := range s.wards {
		if w.flying != nil && w.tried.Claims.Oldest != 0 && w.seen.Claims.Oldest == 0 && !w.sentAt.Add(towerPatience).After(now) {
			w.noteSilence()
			w.flying = nil // Its payer has signed since, and that news must not wait for it.
		}
		if at := w.nextAt(); w.flying == nil && (!at.After(now) || group.Outslept(at, now) || w.sentAt.After(now)) {
			s.send(w)
		}
		switch late := w.sentAt.Add(towerPatience); {
		case w.flying == nil:
			due = group.Sooner(due, w.nextAt())
		case late.After(now):
			due = group.Sooner(due, late)
		default:
			w.noteSilence()
		}
		due = group.Sooner(due, s.judge(w))
	}
	return due
}

func (w *ward) noteSilence() {
	if w.fault == (channel.Gap{}) {
		w.fault, w.troubleSince = channel.Gap{Reason: lacksState + "it has not answered"}, group.Sooner(w.troubleSince, w.sentAt)
	}
}

// judge tells the channel its standing, and returns when that may next change.
func (s *towerClient) judge(w *ward) (due time.Time) {
	c, now := channel.Warded{Channel: w.Channel}, s.shared.Now
	trouble, alarm := cmp.Or(w.fault, c.Gap()), ""
	w.troubleSince = group.Sooner(w.troubleSince, now)
	switch {
	case trouble == channel.Gap{}:
		w.troubleSince = time.Time{}
	case trouble.Lasting || now.Sub(w.troubleSince).Abs() >= towerAlarmAfter:
		alarm = trouble.Reason
	default:
		due = w.troubleSince.Add(towerAlarmAfter)
	}
	if !c.SetStanding(w.fault != channel.Gap{}, alarm) {
		return due
	}
	if alarm != "" {
		s.Log.Warn("the channel is not guarded", "channel", w.Alias.String(), "reason", alarm)
	}
	s.table.Touch(w.entry)
	return now // The channel's view is saved in the next Step.
}

func (s *towerClient) send(w *ward) {
	c, now := channel.Warded{Channel: w.Channel}, s.shared.Now
	u, says := c.TowerUpdate(), w.seen
	u.Shortfall, w.leftOut = says.Shortfall, 0
	if says.Claims.Oldest != 0 {
		u.Claims, w.leftOut = c.TowerClaims(s.payout)
	}
	if !w.registered {
		u.Register = &tower.Registration{Token: s.Tower.Token, Terms: c.TowerTerms(s.payout)}
	}
	w.flying, w.tried, w.sentAt, w.dueAt = u, says, now, now.Add(towerHeartbeat)
	caller, env, as := s.Tower.Caller, s.env, s.Ring.Secret("tower/caller", s.Tower.Key[:], w.Salt[:])
	env.Emit(group.Free{}, func() {
		caller.Update(as, u, func(report *tower.Report, err error) { env.Post(&towerAnswer{w, u, report, err}) }, func() { env.Post(&towerHangUp{w}) })
	})
}

func (s *towerClient) answered(a *towerAnswer) {
	w, now := a.ward, s.shared.Now
	if w.gone || w.ward != w || w.flying != a.to {
		return
	}
	w.flying, w.answeredAt = nil, now
	if errors.Is(a.err, link.NotEnrolled) && w.registered { // It has lost its disk.
		w.registered, w.fault = false, s.faultIn(a)
		w.hasten(now)
		return
	}
	c := channel.Warded{Channel: w.Channel}
	if a.err == nil {
		w.told, w.registered = w.tried, true
		if c.TakeReport(w.told, a.report) {
			s.table.Touch(w.entry)
		}
	}
	w.fault = s.faultIn(a)
	if gap := c.Gap(); w.fault == (channel.Gap{}) && (gap == channel.Gap{} || gap.Lasting) {
		w.retry = 0
	} else {
		w.troubleSince, w.retry = group.Sooner(w.troubleSince, w.sentAt), min(max(towerRetryAfter, 2*w.retry), towerAlarmAfter)
		w.hasten(now.Add(w.retry))
	}
	s.judge(w)
}

// hungUp voids what the tower has acknowledged, since it may come back from a backup.
func (s *towerClient) hungUp(h *towerHangUp) {
	if w := h.ward; !w.gone && w.ward == w && w.flying == nil {
		w.told = channel.TowerMark{}
		w.hasten(w.answeredAt.Add(towerPatience))
		channel.Warded{Channel: w.Channel}.DoubtTower()
		s.table.Touch(w.entry)
	}
}

const lacksState = "the watchtower does not have this channel's latest state: "

// faultIn says why an answer leaves the channel unguarded, if it does.
func (s *towerClient) faultIn(a *towerAnswer) (fault channel.Gap) {
	switch {
	case a.err != nil:
		fault.Reason, fault.Lasting = lacksState+a.err.Error(), errors.Is(a.err, link.BadToken) || errors.Is(a.err, link.WrongService)
	case a.report.Full:
		fault.Reason = "the watchtower's room for claims is taken by an earlier state of this wallet; keep the wallet running"
		fault.Lasting = true
	case a.ward.leftOut > 0:
		fault.Reason = fmt.Sprintf("the watchtower has no room for the claims of %d payments that the peer has yet to sign for; keep the wallet running", a.ward.leftOut)
		fault.Lasting = true
	case a.report.Newer != nil && len(a.to.Claims) > 0:
		fault.Reason = "the watchtower takes no claims from a state that is behind its own"
	case a.report.Height+towerLag < s.shared.Tip:
		fault.Reason = "the watchtower is behind the chain"
	}
	return fault
}

// awaited reports whether an Update is due or in flight. After a sleep, its answer may have a commitment to punish.
func (w *ward) awaited(now time.Time) bool {
	return w.flying != nil || !w.dueAt.After(now) || group.Outslept(w.dueAt, now)
}

// duty comes before the end of a run. It has all that the tower lacks sent now, and reports whether an answer is worth
// waiting for. News gets one try whatever came before, since the tower or the network may be well again. An answer
// that is not fresh is asked for again, since a tower's host can be restored without ending the connection.
func (s *towerClient) duty() (open bool) {
	now, fresh := s.shared.Now, towerPatience
	if now.Sub(s.dutyAt).Abs() < towerPatience { // A wait can poll for hours.
		fresh = towerLeisure
	}
	s.dutyAt = now
	for _, w := range s.wards {
		overdue := now.Sub(w.sentAt).Abs() >= towerPatience
		switch {
		case w.registered && w.told == w.seen && !w.awaited(now) && now.Sub(w.answeredAt).Abs() < fresh:
		case w.tried != w.seen, w.flying == nil && (w.retry == 0 || now.Sub(w.answeredAt).Abs() >= towerRetryAfter):
			if overdue {
				w.flying = nil
			}
			w.hasten(now)
			open = true
		case w.flying != nil && !overdue:
			open = true
		}
	}
	return open
}
