package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
)

// A hub's machine that freezes or loses power closes nothing, and a peer cannot tell it from a slow one.
// The hub's other machines can, so a peer in doubt keeps its link and dials them too. It moves only if
// one of them takes it. A doubt that was needless costs a handshake.

// lagMemory is how long a slow answer makes a link more patient.
const lagMemory = 30 * time.Second

// wariness is what a link to a hub keeps beside its liveness. The session's mu guards it.
type wariness struct {
	// doubts carries a context for each silence, which ends when the hub speaks.
	doubts chan context.Context
	dispel context.CancelFunc // nil unless in doubt
	// served says that the hub has spoken. Until then the link may be waiting for admission.
	served bool
	// cutOff is the machine's own word that it may have been replaced, which no answer of its dispels.
	cutOff bool
	// spread is the time over which it wants its peers to reach the heirs if it fails.
	spread    time.Duration
	overload  overload
	roundTrip time.Duration // the handshake's
	lag       time.Duration // the slowest recent answer to a ping
	lagAt     time.Time

	// A signature is the one message whose answer is certain, so its absence is noticed soonest.
	signed        time.Time // when one was sent that is not revoked yet, or zero
	lastSigned    time.Time
	revocationDue time.Time     // zero once a ping has asked after it
	revokesIn     time.Duration // about the slowest lately

	// updated is when we last sent anything but preimages, signatures and revocations.
	updated time.Time
}

// newWariness takes what a handshake needed beyond usual for a slow answer, which is forgotten. It may have
// waited for seconds at a crowded door.
func newWariness(handshake, usual time.Duration) *wariness {
	return &wariness{
		doubts: make(chan context.Context, 1), roundTrip: min(handshake, usual), lag: handshake, lagAt: time.Now(), revokesIn: handshake,
	}
}

func (w *wariness) recentLag() time.Duration {
	if time.Since(w.lagAt) < lagMemory {
		return max(w.lag, w.roundTrip)
	}
	return w.roundTrip
}

// patience is how long the hub may take to answer a message that need not have an answer. The caller holds mu.
func (s *session) patience() time.Duration {
	return max(s.m.cfg.Limits.Doubt, 2*s.life.wary.recentLag())
}

// slack is how much later than usual an answer that is certain may be.
func (s *session) slack() time.Duration { return s.m.cfg.Limits.Doubt / 4 }

// noteUpdates looks at messages that were just sent. The caller holds mu.
func (s *session) noteUpdates(messages []lnwire.Message) {
	if w := s.life.wary; w != nil && !only(messages, lnwire.TypeUpdateFulfillHTLC, lnwire.TypeCommitmentSigned, lnwire.TypeRevokeAndAck) {
		w.updated = s.life.sent
	}
}

// endsRound reports whether messages only revoke, after a round that can only have removed paid HTLCs.
// Nobody waits for that, and the hub does not answer it. The caller holds mu.
func (s *session) endsRound(messages []lnwire.Message) bool {
	w := s.life.wary
	return w != nil && only(messages, lnwire.TypeRevokeAndAck) && s.life.sent.Sub(w.updated) > 4*s.patience()
}

func only(messages []lnwire.Message, types ...lnwire.Type) bool {
	return !slices.ContainsFunc(messages, func(m lnwire.Message) bool { return !slices.Contains(types, m.Type()) })
}

// expectRevocation looks for a signature among messages that were just sent. The caller holds mu.
func (s *session) expectRevocation(messages []lnwire.Message) {
	w := s.life.wary
	if w == nil || !slices.ContainsFunc(messages, func(m lnwire.Message) bool { return m.Type() == lnwire.TypeCommitmentSigned }) {
		return
	}
	w.signed, w.lastSigned = s.life.sent, s.life.sent
	if w.revocationDue.IsZero() {
		w.revocationDue = w.signed.Add(w.revokesIn + s.slack())
		s.checkBy(w.revocationDue)
	}
}

// doubtInTime tells the keeper once a ping is overdue. The caller holds mu.
func (s *session) doubtInTime(now time.Time) {
	w := s.life.wary
	if w == nil || !w.served || w.dispel != nil {
		return
	}
	// Twice what the hub has lately added to the round trip is allowed for.
	due := s.life.pinged.Add(2*w.recentLag() - w.roundTrip + s.slack())
	switch {
	case w.revocationDue.IsZero() && w.overload.lasts():
		// Its network may be losing packets, and a needless dial costs as many as seven pings. So TCP gets two more tries.
		due = s.life.pinged.Add(max(s.patience(), 3*s.m.cfg.Limits.Doubt))
	case w.revocationDue.IsZero() && !s.m.expected.any():
		due = s.life.pinged.Add(s.patience()) // Nobody is waiting.
	case w.revocationDue.IsZero():
	case now.Before(w.revocationDue):
		s.checkBy(w.revocationDue)
	default:
		// With two answers missing, the dial begins a round trip early. That is TCP's, so a pong that
		// is on time still calls it off before it has cost the hub a handshake.
		due = due.Add(-w.roundTrip)
	}
	if due.After(now) {
		s.checkBy(due)
	} else {
		w.doubt()
	}
}

func (w *wariness) doubt() {
	if w.dispel != nil {
		return
	}
	select {
	case <-w.doubts: // already dispelled
	default:
	}
	doubt, dispel := context.WithCancel(context.Background())
	w.dispel = dispel
	w.doubts <- doubt
}

// reassure notes that the hub has spoken, and whether it has revoked. The caller holds mu.
func (s *session) reassure(now time.Time, revoked bool) {
	w, pinged := s.life.wary, s.life.pinged
	if w == nil {
		return
	}
	w.served = true
	if revoked && !w.signed.IsZero() {
		took := now.Sub(w.signed)
		w.revokesIn = max(min(took, s.patience()), w.revokesIn-w.revokesIn/8)
		w.signed, w.revocationDue = time.Time{}, time.Time{}
	}
	if !pinged.IsZero() {
		if lag := now.Sub(pinged); !s.life.overslept(now) && (lag > w.lag || now.Sub(w.lagAt) >= lagMemory) {
			w.lag, w.lagAt = lag, now
		}
		if now.After(w.revocationDue) {
			w.revocationDue = time.Time{} // The hub is only slow, or the signature was one that revokes nothing.
		}
	}
	switch {
	case w.cutOff:
		w.doubt()
	case w.dispel != nil:
		w.dispel()
		w.dispel = nil
		s.checkBy(now.Add(s.idleLimit()))
	}
}

// attend stays with a link, and with those that it is exchanged for. It returns the one that has ended,
// or nil if ctx does first.
func (k *keeper) attend(ctx context.Context, s *session) *session {
	for {
		var doubts <-chan context.Context
		if w := s.life.wary; w != nil {
			doubts = w.doubts
		}
		select {
		case <-s.gone:
			return s
		case <-ctx.Done():
			return nil
		case doubt := <-doubts:
			s = k.resolve(ctx, doubt, s)
		}
	}
}

// resolve asks about a silent link ever less often, until it speaks, ends, or is exchanged for the result.
func (k *keeper) resolve(ctx, doubt context.Context, s *session) *session {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(doubt, cancel)()
	if s.toldOfCutOff() {
		k.standBack(ctx, s)
	}
	for pause := k.m.cfg.Limits.Doubt; doubt.Err() == nil && !s.ending(); pause *= 2 {
		if next := k.askOthers(ctx, s.conn.addr); next != nil {
			k.m.cfg.Log.Info("left a hub's silent machine", "peer", k.peer, "from", s.conn.addr, "to", next.conn.addr)
			return next
		}
		if !sleep(pause, ctx.Done(), s.gone) {
			break
		}
	}
	return s
}

// askOthers returns a link to another machine than the doubted one, if that no longer serves us.
func (k *keeper) askOthers(ctx context.Context, doubted string) *session {
	k.m.mu.Lock()
	addrs := k.known()
	k.m.mu.Unlock()
	s, _ := k.pass(ctx, dialPlan{addrs: addrs, timeout: firstDialTimeout, doubted: doubted}) // the doubted one may yet answer
	return s
}

// dialWarily is dial, with the other machines asked while it takes long.
//
// A machine that is slow to answer is more often crowded than dead, and a peer that hangs up loses its place in the
// queue. So if the hub is known to have other machines, which will take the peer if this one is dead, the dial gets all the time there is.
func (k *keeper) dialWarily(ctx context.Context, addr string, timeout time.Duration) (*session, string, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	clustered := k.knowsHeirs()
	if clustered {
		timeout = k.m.cfg.Limits.Handshake
	}
	found, dialEnded := make(chan *session, 1), make(chan struct{})
	slow := time.AfterFunc(2*k.m.cfg.Limits.Doubt, func() {
		var other *session
		pause := 2 * k.m.cfg.Limits.Probe / 3
		// If a whole crowd asked at once, it would double the handshakes that it is waiting for.
		if !clustered || k.awaited() {
			other, pause = k.askOthers(ctx, addr), pause/2
		}
		for clustered && other == nil && sleep(pause+rand.N(pause), dialEnded, k.needed) {
			other = k.askOthers(ctx, addr)
		}
		found <- other
		if other != nil {
			cancel()
		}
	})
	s, next, err := k.dial(ctx, addr, timeout)
	close(dialEnded)
	if slow.Stop() {
		return s, next, err
	}
	if err == nil {
		cancel()
	}
	if other := <-found; other != nil {
		return other, "", nil
	}
	return s, next, err
}
