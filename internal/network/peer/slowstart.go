package peer

import (
	"cmp"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// leastHandshakeRate is for each core. So many connections a second take a fifth of a slow one.
	leastHandshakeRate = 400
	// handshakeBurst, also for each core, lets a few callers that come together in at once.
	handshakeBurst = 64
	// For takeoverWindow after a machine takes over a shard, takeoverBurst more for each core need not wait. The peers that
	// dial at once are those with a payment waiting, since the idle ones spread their dials by themselves.
	takeoverBurst, takeoverWindow = 800, 3 * time.Second
	// After a restart of the whole hub, the callers have the oldest payments, and those that are linked wait for payees among them. So for
	// restartWindow after a machine's first takeover, a line that would take over a second at the least rate goes before payments.
	// That begins after rushAfter, by when a network that cannot carry it has shown so.
	rushAfter, restartWindow = 2 * time.Second, 30 * time.Second
	// handshakeTick is added to each wait for a turn.
	handshakeTick = 5 * time.Millisecond
	// The rate is multiplied or divided by rateStep in each ratePeriod.
	rateStep   = 1.2
	ratePeriod = 100 * time.Millisecond
	// promptAdmission is the longest that shards which keep up take over a new link.
	promptAdmission = 80 * time.Millisecond
)

func cores() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// slowStart paces the handshakes of a crowd. Their rate begins low, and grows for as long as the shards
// handle new links promptly, since a payment waits as long at each of its own steps.
type slowStart struct {
	cores   int
	least   rate.Limit
	limiter *rate.Limiter

	mu      sync.Mutex
	revised time.Time
	// Since then, so many links have taken so long in all, and a caller has or has not been delayed.
	links   int
	took    time.Duration
	delayed bool
	// exempt is how many more handshakes skip the limiter until exemptUntil.
	exempt      int
	exemptUntil time.Time
	firstLed    time.Time
}

func newSlowStart(cores int) *slowStart {
	least := rate.Limit(leastHandshakeRate * cores)
	return &slowStart{cores: cores, least: least, limiter: rate.NewLimiter(least, handshakeBurst*cores)}
}

// TookOver says that this machine has begun to lead a shard, whose peers are about to connect.
func (m *Manager) TookOver() { m.admission.slowStart.tookOver(time.Now()) }

func (s *slowStart) tookOver(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.exempt, s.exemptUntil = takeoverBurst*s.cores, now.Add(takeoverWindow)
	s.firstLed = cmp.Or(s.firstLed, now)
}

// restarting reports whether so many callers in line are the crowd that follows a restart.
func (s *slowStart) restarting(now time.Time, waiting int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	led := now.Sub(s.firstLed)
	return rate.Limit(waiting) > s.least && led >= rushAfter && led < restartWindow
}

// delay returns how long the next handshake has to wait.
func (s *slowStart) delay(now time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if age := now.Sub(s.revised); age >= ratePeriod {
		s.limiter.SetLimitAt(now, s.nextRate(age))
		s.revised, s.links, s.took, s.delayed = now, 0, 0, false
	}
	if s.exempt > 0 && now.Before(s.exemptUntil) {
		s.exempt--
		return 0
	}
	delay := s.limiter.ReserveN(now, 1).DelayFrom(now)
	s.delayed = s.delayed || delay > 0
	return delay
}

func (s *slowStart) nextRate(age time.Duration) rate.Limit {
	now := s.limiter.Limit()
	switch {
	case age > 10*ratePeriod:
		return s.least
	case s.delayed && s.took <= time.Duration(s.links)*promptAdmission:
		return now * rateStep
	}
	return max(now/rateStep, s.least)
}

// observe takes the time from a link's admission until its shard had answered it.
func (s *slowStart) observe(took time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.links, s.took = s.links+1, s.took+took
}
