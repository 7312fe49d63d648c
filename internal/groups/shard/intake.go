package shard

import (
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/groupkit/mail"
	"harborlane.example/spliced/internal/network/peer"
	"harborlane.example/spliced/internal/protocol/channel"
)

// A splice waits for a Step at each of its turns, and a pause ends only in one. So a shard that is behind
// keeps its Steps short, leaves the payments that do not fit for later ones, and reads the peers that
// are negotiating a splice first. See journal/overload.md.
const (
	// longestStep is the aim for the time from one Step to the next, other groups' turns included.
	longestStep = 120 * time.Millisecond
	// A Step's quota of messages and letters stays within these.
	leastQuota, mostQuota = 32, 2048
	// Urgent peers leave at least one part in fairShare of a quota to the rest.
	fairShare = 4
)

// arrival is a peer that has unread messages, or a packet of another shard's letters.
type arrival struct {
	peer *remote
	mail *group.Message
	at   time.Time
}

func (a arrival) work() (n int) {
	if a.mail != nil {
		return 1 + len(mail.Letters(a.mail))
	}
	for _, e := range a.peer.unread {
		n += len(e.Messages)
	}
	return n
}

func (a arrival) urgent() bool {
	return a.peer != nil && (slices.ContainsFunc(a.peer.channels, func(e *entry) bool { return e.wasNegotiating }) || a.peer.asksToSplice())
}

// negotiating reports whether a splice is being negotiated with a peer, or will be once its input is read.
func (r *remote) negotiating() bool {
	return slices.ContainsFunc(r.channels, func(e *entry) bool { return e.Splicer.Negotiating() }) || r.asksToSplice()
}

func (r *remote) asksToSplice() bool {
	return slices.ContainsFunc(r.unread, func(e *peer.Received) bool { return slices.ContainsFunc(e.Messages, beginsSplice) })
}

func beginsSplice(m lnwire.Message) bool {
	return m.Type() == lnwire.TypeStfu || m.Type() == lnwire.TypeSpliceRequest
}

// intake holds what has arrived and is not yet handled, oldest first. The bounds on a link's unread
// input and on a sender's unacknowledged letters limit it.
type intake struct {
	waiting, taken []arrival
	// resting holds the peers that are flooding us, and have unread messages.
	resting []*remote
	// checking is room for the peers whose reading has stopped at a commitment.
	checking []*remote
	quota    int
	// spent is the work of the last Step, which began at began.
	spent int
	began time.Time
	// strain is what this Step's messages have cost on heavy channels.
	strain channel.Strain
	// strained says that this has left a message for a later Step.
	strained bool
	// unfunded is nil until a proposal in this Step has needed it.
	unfunded *unfunded
}

func newIntake() intake {
	return intake{quota: mostQuota}
}

// add queues a peer that had nothing unread, or that a Step has read only in part. A peer has one place at most, even
// across links, because a second reading in one Step would end a check that the curve has yet to make.
func (q *intake) add(r *remote, now time.Time) {
	if r.queued || r.payer.waiting != nil { // The admitter queues again a peer that waits for it.
		return
	}
	r.queued = true
	if r.resting(now) {
		q.resting = append(q.resting, r)
	} else {
		q.waiting = append(q.waiting, arrival{peer: r, at: now})
	}
}

// endRests queues the peers whose rest is over.
func (q *intake) endRests(now time.Time) {
	q.resting = slices.DeleteFunc(q.resting, func(r *remote) bool {
		if r.resting(now) {
			return false
		}
		q.waiting = append(q.waiting, arrival{peer: r, at: now})
		return true
	})
}

// take returns this Step's part. It is good until the next call.
func (q *intake) take(now time.Time) []arrival {
	q.resize(now.Sub(q.began))
	q.endRests(now)
	clear(q.taken)
	q.taken, q.spent, q.began = q.taken[:0], 0, now
	q.strain, q.strained, q.unfunded = 0, false, nil
	if !q.fits() {
		q.pick(q.quota-q.quota/fairShare, arrival.urgent)
	}
	q.pick(max(q.quota, q.spent+1), func(arrival) bool { return true })
	for _, a := range q.taken {
		if a.peer != nil {
			a.peer.queued = false
		}
	}
	return q.taken
}

func (q *intake) fits() bool {
	work := 0
	for _, a := range q.waiting {
		work += a.work()
		if work > q.quota {
			return false
		}
	}
	return true
}

// pick takes the oldest of those wanted, until the Step has a limit's worth.
func (q *intake) pick(limit int, wanted func(arrival) bool) {
	q.waiting = slices.DeleteFunc(q.waiting, func(a arrival) bool {
		if q.spent >= limit || !wanted(a) {
			return false
		}
		q.taken, q.spent = append(q.taken, a), q.spent+a.work()
		return true
	})
}

// resize fits the quota to the time that the last Step took. It moves by a factor of two at most, so that
// one stall does not shrink it to nothing.
func (q *intake) resize(took time.Duration) {
	if q.spent < leastQuota || took < 0 {
		return
	}
	fits := q.spent * int(longestStep) / int(min(max(took, longestStep/2), 2*longestStep))
	if took <= longestStep {
		fits = max(fits, q.quota)
	}
	q.quota = min(max(fits, leastQuota), mostQuota)
}

// wake is when the next Step is wanted: at once for what is left, and soon after a large one, to time it,
// or while a peer rests.
func (q *intake) wake() (at time.Time) {
	switch {
	case len(q.waiting) > 0:
		return q.began
	case q.spent >= leastQuota || len(q.resting) > 0:
		return q.began.Add(longestStep / 2)
	}
	return at
}

// wait is how long the oldest arrival has waited.
func (q *intake) wait(now time.Time) time.Duration {
	if len(q.waiting) == 0 {
		return 0
	}
	return max(0, now.Sub(q.waiting[0].at))
}

// receiveMail takes early preimages and the coordinator's letters at once, and has the letters about payments wait their turn.
func (s *shard) receiveMail(m *group.Message) {
	if early, ok := m.Body.(*earlyPreimages); ok {
		s.notifier.receive(early)
	} else if m.From == group.Control {
		s.box.Receive(m, s.letter)
	} else {
		s.intake.waiting = append(s.intake.waiting, arrival{mail: m, at: s.shared.Now})
	}
}
