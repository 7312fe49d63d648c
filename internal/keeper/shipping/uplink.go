package shipping

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/money/recovery"
)

const (
	// Patience is how long a phone goes on without an answer from its vault.
	Patience = 5 * time.Second
	// A Step that is later than suspension shows that the process has been stopped.
	suspension = time.Second
	// CallTimeout is when a call is given up. It is longer, so that a slow link still makes progress.
	CallTimeout = 10 * time.Second
	// writeWithin is how long a record waits if no effect waits for it.
	writeWithin = 250 * time.Millisecond
	// pollEvery is how often an idle phone looks for a successor, and for an outage in which it should take no payment.
	pollEvery = 30 * time.Second
	// The wait after a failed call doubles between these.
	minRetry, maxRetry = 100 * time.Millisecond, 5 * time.Second
	// maxEntry can cross a link of 128 kbit/s within Patience.
	maxEntry = 64 << 10
)

var errSilent = errors.New("it does not answer")

// uplink is the conversation with the vault, which has one call in flight.
type uplink struct {
	// head is nil while the vault must be asked for it, and judged says that it has been known in this run.
	head   *head
	judged bool
	acked  acknowledged
	flight *flight
	// mustWrite is set until an entry is acknowledged on top of a head that was only read, and so may not be durable.
	mustWrite bool
	// checking has the head read again. That follows the end of each link, since a successor's connection to the hub causes one.
	checking bool
	// confirming does the same for a run's end, since the vault may have been restored after its last answer.
	confirming bool
	enrols     bool
	// atQuota says that the last write has found no room for the pass, and afresh that its entries are therefore to go.
	atQuota, afresh bool
	// unansweredSince is zero while the vault owes no answer.
	unansweredSince, retryAt, pollAt time.Time
	retryAfter                       time.Duration
}

// head is the vault's, which this device may write on.
type head struct {
	vault.Position
	header
	room
	// sent counts the bytes of the queue's first unsent item that the entries hold.
	sent int
	// rolledBack is as the vault has said.
	rolledBack bool
	// fresh says that the next entry gives up all earlier ones.
	fresh bool
}

// acknowledged is what the last acknowledged entry says. A seal no longer counts once an open entry has been sent.
type acknowledged struct{ whole, protected, sealed, nearQuota, full bool }

// flight is a call.
type flight struct {
	request any
	giveUp  time.Time
	// next is the head that a write makes, and slice the item of that kind that it finishes.
	next  *head
	slice *item

	ended  bool
	answer *vault.Head
	err    error
}

// receive takes the end of the call in flight, if that has come.
func (s *Shipper) receive(now time.Time) {
	if f := s.flight; f != nil && (f.ended || due(f.giveUp, now)) {
		s.flight = nil
		switch {
		case !f.ended:
			s.fail(now, errSilent)
		case f.err != nil:
			s.fail(now, f.err)
		case f.next != nil && f.answer.Position == f.next.Position:
			s.acknowledge(now, f)
		case f.next == nil && s.head != nil && f.answer.Position == s.head.Position && !f.answer.RolledBack:
			s.answered(now)
		default:
			s.meet(now, f)
		}
	}
	if s.afresh && s.flight == nil && s.head != nil && !s.head.fresh {
		s.startAfresh()
	}
	if at := s.detachAt(); due(at, now.Add(-suspension)) { // The time in which the process did not run is not the vault's.
		s.unansweredSince = now
	} else if s.state < Detached && due(at, now) {
		s.enter(Detached)
		s.cfg.Log.Warn("the node has dropped its peers, and takes no change until its vault answers", "error", cmp.Or(s.trouble, errSilent))
	}
}

func (s *uplink) detachAt() (never time.Time) {
	if s.unansweredSince.IsZero() {
		return never
	}
	return s.unansweredSince.Add(Patience)
}

func (s *Shipper) answered(now time.Time) {
	s.unansweredSince, s.retryAfter, s.pollAt, s.trouble = time.Time{}, 0, now.Add(pollEvery), nil
	s.checking, s.confirming = false, false
}

// fail leaves the outcome of a write open. The head shows it, so no write has to be stored or repeated.
func (s *Shipper) fail(now time.Time, err error) {
	if errors.Is(err, link.OverQuota) && s.head != nil {
		s.atQuota = !s.head.exceeded()
	}
	s.head, s.trouble, s.enrols = nil, err, s.enrols || errors.Is(err, link.NotEnrolled)
	if s.enrols {
		s.acked = acknowledged{}
	}
	s.retryAt, s.retryAfter = now.Add(s.retryAfter), min(max(2*s.retryAfter, minRetry), maxRetry)
}

// meet takes a head that this run has not written, or not seen acknowledged.
func (s *Shipper) meet(now time.Time, f *flight) {
	h, err := s.judge(f.answer)
	switch {
	case errors.Is(err, errSuperseded):
		s.supersede()
		s.cfg.Log.Warn("another device has taken over this wallet, so this one only watches the chain")
	case errors.Is(err, ErrOccupied):
		if s.fail(now, err); s.state != Detached {
			s.enter(Detached)
			s.cfg.Log.Warn("the node cannot enrol, and takes no change", "error", err)
		}
	case err != nil:
		s.fail(now, err)
	default:
		s.dropSlices()
		s.head, s.judged, s.mustWrite, s.headOpen, s.enrols = h, true, true, false, false
		if f.next != nil { // A vault that turns every write away must not be called without a pause.
			s.retryAt = now.Add(minRetry)
		}
	}
}

func (s *Shipper) dropSlices() {
	s.queue = slices.DeleteFunc(s.queue, func(i *item) bool { return i.slice != nil })
}

// acknowledge also covers all earlier entries.
func (s *Shipper) acknowledge(now time.Time, f *flight) {
	h := f.next
	s.head, s.mustWrite, h.room = h, false, roomOf(f.answer)
	s.acked = acknowledged{whole: h.Pass.sound(), protected: h.restorable(), sealed: h.Flag == sealed, nearQuota: h.nearQuota(), full: h.full()}
	s.atQuota = h.stalled() && !h.exceeded()
	unmendable := s.atQuota && h.Pass.Whole != 0 && !h.Pass.sound()
	s.afresh, h.fresh = s.afresh && !h.fresh || unmendable, false
	s.headOpen = h.Flag == open && s.holdsRun(&h.header)
	for i, g := range s.gates {
		g.journal.acked = h.Positions[i]
	}
	s.queue = slices.DeleteFunc(s.queue, func(i *item) bool { return i == f.slice || h.holds(i) })
	s.unacked = slices.DeleteFunc(s.unacked, func(r ranAhead) bool { return r.seq <= h.Positions[r.group].Seq })
	s.answered(now)
	s.poke(group.Control)
	switch {
	case h.Flag == left:
		s.enter(Left)
	case s.state == Detached:
		s.cfg.Log.Info("the vault answers again")
		fallthrough
	case s.state == Connecting:
		s.enter(Attached)
	}
}

func (h *head) holds(i *item) bool { return i.slice == nil && i.at.Seq <= h.Positions[i.group].Seq }

// send returns the call to make now, if any, and otherwise when to look again.
func (s *Shipper) send(env group.Env) (f *flight, wake time.Time) {
	now := env.Now()
	switch {
	case s.state >= Superseded || !s.begun():
		return nil, wake
	case s.flight != nil:
		return nil, s.flight.giveUp
	case now.Before(s.retryAt):
		return nil, s.retryAt
	case s.head == nil && s.enrols:
		f = &flight{request: &vault.Enrol{Token: s.cfg.Token}}
	case s.head == nil:
		f = &flight{request: &vault.GetHead{}}
	case s.cfg.Leave && slices.ContainsFunc(s.queue, func(i *item) bool { return !i.passed }):
		return nil, wake
	case s.cfg.Leave:
		f = s.farewell(env)
	default:
		items := s.ready()
		writeAt := s.writeAt(items, now)
		switch {
		case due(writeAt, now):
			f = s.cut(items, env)
		case !s.mustWrite && (s.checking || s.confirming || due(s.pollAt, now)):
			f = &flight{request: &vault.GetHead{}}
		case s.mustWrite:
			return nil, writeAt
		default:
			return nil, group.Sooner(writeAt, s.pollAt)
		}
	}
	s.flight, f.giveUp = f, now.Add(CallTimeout)
	if s.unansweredSince.IsZero() {
		s.unansweredSince = now
	}
	return f, f.giveUp
}

// call must be made without the lock.
func (s *Shipper) call(f *flight) {
	s.cfg.Call(f.request, func(answer *vault.Head, err error) {
		s.change(func() { f.ended, f.answer, f.err = true, answer, err })
	})
}

// ready returns the items that the head lacks, up to the first that has not passed the gate.
func (s *Shipper) ready() (items []*item) {
	for _, i := range s.queue {
		if !i.passed {
			break
		}
		if !s.head.holds(i) {
			items = append(items, i)
		}
	}
	return items
}

// writeAt returns when to write the items that are ready, or the zero time.
func (s *Shipper) writeAt(items []*item, now time.Time) (never time.Time) {
	oldest := slices.IndexFunc(items, func(i *item) bool { return i.slice == nil })
	awaited := slices.ContainsFunc(s.gates[:], func(g *gate) bool { return len(g.held) > 0 })
	next := slices.IndexFunc(s.queue, func(i *item) bool { return !i.passed })
	switch {
	case s.storingDoubt(), next >= 0 && (len(items) == 0 || s.queue[next].slice != nil): // Its passing brings another Step, for a slice at once.
		return never
	case s.mustWrite || s.wantsOpen != (s.head.Flag == open) || len(items) > 0 && s.head.hurried():
		return now
	case oldest < 0: // A slice waits for a record.
		return never
	case awaited || s.flushing() || 2*s.used().most() >= recovery.Window:
		return now
	}
	return items[oldest].made.Add(writeWithin) // That is long past for the records of an earlier run.
}

// farewell makes the write that leaves the vault. It replaces all entries, so it needs no room. It names this run's
// records, so a copy of the directory finds itself superseded.
func (s *Shipper) farewell(env group.Env) *flight {
	h := *s.head
	h.Flag, h.Pass = left, pass{}
	for i, g := range s.gates {
		h.Positions[i] = g.journal.last
	}
	return &flight{request: s.write(&h, nil, env), next: &h}
}

// write returns the request that makes h the next head, and fills in what every head has.
func (s *Shipper) write(h *head, pieces []piece, env group.Env) *vault.Write {
	h.After, h.Claim, h.Ancestors, h.Written = s.head.Position, s.cfg.Claim.ID, s.cfg.Claim.Ancestors, env.Now().Unix()
	h.Lineage = Lineage{Imprint: s.cfg.Imprint, Rollbacks: env.Rollbacks(), Birth: s.cfg.Birth}
	s.acked.sealed = s.acked.sealed && h.Flag == sealed
	write := s.crypt.write(&h.header, pieces, env.Rand())
	h.Position, write.Unaware, h.rolledBack = write.Position(), !h.rolledBack, false
	return write
}

// cut makes the write of as many items as fit.
func (s *Shipper) cut(items []*item, env group.Env) *flight {
	h, number := *s.head, s.head.Number+1
	f := &flight{next: &h}
	h.Pass.Owed, h.Pass.Checked = h.Pass.Owed+entryCost, cmp.Or(h.Pass.Checked, number)
	if h.cramped() {
		h.Pass.Stale = nil
	}
	var pieces []piece
	for space := maxEntry; len(items) > 0 && space > 0; items = items[1:] {
		i := items[0]
		if i.slice != nil && h.Pass.Began == 0 {
			h.Pass.Began = number
		}
		end := min(len(i.writes), h.sent+space)
		if end > 0 {
			pieces = append(pieces, piece{Group: i.group, Offset: h.sent, More: end < len(i.writes), Data: i.writes[h.sent:end]})
		}
		space, h.sent = space-(end-h.sent), end
		switch {
		case end < len(i.writes):
			continue
		case i.slice != nil:
			f.slice = i
			h.Pass.advance(i)
		default:
			h.Positions[i.group], h.Pass.Owed = i.at, h.Pass.Owed+len(i.writes)
			if i.prunes {
				h.Pass.Pruned = number
			}
		}
		h.sent = 0
	}
	h.Flag = s.flagFor(&h.header)
	f.request = s.write(&h, pieces, env)
	return f
}

// sliceDue returns the size of the slice that a group is to cut now, or zero.
func (s *Shipper) sliceDue(index group.Index) int {
	if s.head == nil || s.cfg.Leave || s.state >= Superseded || s.head.Pass.Group != index || slices.ContainsFunc(s.queue, func(i *item) bool { return i.slice != nil }) {
		return 0
	}
	return s.head.sliceSize()
}
