package peer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/sys/bell"
)

const (
	// The pause before a retry starts at firstRetry, grows by half, and is jittered by 0.5 to 1.25.
	firstRetry = 200 * time.Millisecond
	lastRetry  = 3 * time.Second
	// preferredFailures stops the pause growing, at about a second, for a peer that is mid-splice, and for
	// a hub of several machines until it has been tried restartFailures times: that is likely to be restarting.
	preferredFailures = 4
	restartFailures   = 30
	// firstDialTimeout moves on from a frozen machine quickly. Later tries allow longer, up to
	// Limits.Handshake, so that a slow path or a busy hub still gets through.
	firstDialTimeout = 3 * time.Second
	maxRedirects     = 3
	// One pass in thoroughEvery asks every machine, in case the first that answers is wrong about the leader.
	thoroughEvery = 8
	// handOverAfter is how long a peer's shard must lead elsewhere before we stop keeping the peer.
	// A new leader here calls Keep again.
	handOverAfter = 30 * time.Second
)

var errNoAddress = errors.New("no address to try")

// keeper keeps one peer connected.
type keeper struct {
	m      *Manager
	peer   ln.NodeID
	cancel context.CancelFunc
	urged  bell.Bell
	needed bell.Bell // a payment has come to be expected

	// Guarded by m.mu.
	addrs  []string
	told   []string  // by the peer itself
	heirs  []string  // of our shard, by the last link's word
	wanted time.Time // when Keep was last called, or the shard last led here
	last   string    // where the last link was made

	// Its goroutine's own.
	shunned     string        // where the last link died without a word, or was told to leave
	keptWaiting time.Duration // by slow passes, since the last link
}

// Keep implements Dialer.
func (m *Manager) Keep(peer ln.NodeID, addrs []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil || peer == m.identity.Public() {
		return
	}
	k := m.kept[peer]
	if k == nil {
		ctx, cancel := context.WithCancel(m.ctx)
		k = &keeper{m: m, peer: peer, cancel: cancel, urged: bell.New(), needed: bell.New()}
		if p := m.parted; p != nil && p.peer == peer && slices.Equal(p.addrs, addrs) {
			k.last, k.heirs = p.last, p.heirs
		}
		m.kept[peer] = k
		m.running.Go(func() { k.run(ctx) })
	} else {
		if !slices.Equal(k.addrs, addrs) {
			k.heirs = nil // The user's new addresses overrule the hub's old word.
		}
		k.urged.Ring()
	}
	k.addrs, k.wanted = slices.Clone(addrs), time.Now()
}

// Forget implements Dialer.
func (m *Manager) Forget(peer ln.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if k := m.kept[peer]; k != nil {
		k.forget()
		m.parted = k
	}
	// The shard cannot close a link whose Up is still on its way.
	if s := m.links[peer]; s != nil && s.dialled {
		s.end(errClosedHere, linger)
	}
}

func (k *keeper) forgotten() bool {
	k.m.mu.Lock()
	defer k.m.mu.Unlock()
	return k.m.kept[k.peer] == nil
}

// forget needs m.mu.
func (k *keeper) forget() {
	k.cancel()
	if k.m.kept[k.peer] == k {
		delete(k.m.kept, k.peer)
	}
}

func (k *keeper) run(ctx context.Context) {
	for failures := 0; ; failures++ {
		began := time.Now()
		s := k.m.linkTo(k.peer)
		if s == nil {
			var err error
			if s, err = k.connect(ctx, failures); err != nil && failures == 0 && ctx.Err() == nil {
				k.m.cfg.Log.Info("cannot reach a peer; still trying", "peer", k.peer, "error", err)
			}
		}
		if s == nil {
			k.giveWay(ctx, time.Since(began))
		} else {
			k.keptWaiting = 0
			linked := time.Now()
			s = k.attend(ctx, s)
			if s == nil {
				return
			}
			if s.dialled && (s.sentAway != nil || errors.Is(s.reason, errSilent)) {
				k.shunned = s.conn.addr
			}
			if s.dialled && s.sentAway != nil && isAddr(s.sentAway.Addr) {
				k.shunned = ""
				k.remember(s.sentAway.Addr)
			}
			// A link that ends at once is a failure too, or a peer that hangs up would be hammered.
			if time.Since(linked) > lastRetry {
				failures = 0
				if s.sentAway == nil && k.knowsHeirs() {
					k.standBack(ctx, s)
				}
				if s.sentAway != nil || k.knowsHeirs() {
					failures-- // the next pass is the first
					continue
				}
			}
		}
		// Keep cuts the pause short, but cannot make us spin.
		if !sleep(k.pause(failures), ctx.Done(), k.urged) || !sleep(firstRetry/2-time.Since(began), ctx.Done(), nil) {
			return
		}
	}
}

// pause is shorter for a preferred peer, so that it is among the first to find a hub that is back.
func (k *keeper) pause(failures int) time.Duration {
	if k.m.admission.prefers(k.peer) || failures < restartFailures && k.knowsHeirs() {
		failures = min(failures, preferredFailures)
	}
	return retryPause(failures)
}

func retryPause(failures int) time.Duration {
	pause := firstRetry
	for ; failures > 0 && pause < lastRetry; failures-- {
		pause = min(pause*3/2, lastRetry)
	}
	return pause/2 + rand.N(pause*3/4)
}

// connect tries each known address.
func (k *keeper) connect(ctx context.Context, failures int) (*session, error) {
	addrs, err := k.addresses(ctx)
	if err != nil {
		return nil, err
	}
	timeout := min(firstDialTimeout+time.Duration(failures)*time.Second, k.m.cfg.Limits.Handshake)
	if announced := k.m.cfg.Announced; announced != nil {
		addrs = append(addrs, announced(k.peer)...)
	}
	addrs = slices.DeleteFunc(addrs, func(addr string) bool { return addr == k.shunned })
	k.shunned = ""
	began := time.Now()
	// Only the first pass is wary. After it the hub may be in a storm, which more handshakes would feed.
	s, err := k.pass(ctx, dialPlan{addrs: addrs, timeout: timeout, wary: failures == 0, brief: failures%thoroughEvery != 0})
	// After a pass that was quick, the order has cost nothing. A hub that is restarting as a whole will
	// most likely serve us where it did before.
	if s == nil && err != nil && time.Since(began) >= k.m.cfg.Limits.LeaderWait {
		k.startElsewhere()
	}
	return s, err
}

// startElsewhere keeps a machine that hangs from holding up every pass. Heirs after the second keep their places,
// since a hub lists its dead machines last.
func (k *keeper) startElsewhere() {
	k.m.mu.Lock()
	defer k.m.mu.Unlock()
	likely := min(len(k.heirs), 2)
	k.last, k.heirs = "", append(rotate(k.heirs[:likely]), k.heirs[likely:]...)
}

// dialPlan describes one pass over a peer's addresses.
type dialPlan struct {
	addrs   []string
	timeout time.Duration
	// wary has the other machines asked while the first is slow to answer.
	wary bool
	// brief ends the pass when a machine sends us to one that keeps turning us away. The others would say the same, and the
	// peers of one full machine would fill all their doors.
	brief bool
	// doubted is the machine that is being asked about. A redirect to it is the answer.
	doubted string
}

// pass gives each address one try, however many machines send us to it. The exception is a machine that turned us away
// a while before we are sent to it: it has probably been elected since, and the addresses that are left may all be dead.
func (k *keeper) pass(ctx context.Context, r dialPlan) (s *session, err error) {
	tried, err := []string{"", r.doubted}, errNoAddress
	refused := refusals{}
	for _, addr := range r.addrs {
		for hop := 0; hop <= maxRedirects && !slices.Contains(tried, addr) && ctx.Err() == nil; hop++ {
			tried = append(tried, addr)
			var next string
			dial := k.dial
			if r.wary {
				dial, r.wary = k.dialWarily, false
			}
			if s, next, err = dial(ctx, addr, r.timeout); s != nil {
				k.remember(s.conn.addr)
				return s, nil
			}
			if errors.Is(err, errDuplicate) {
				return k.m.linkTo(k.peer), nil
			}
			if next != "" {
				if err = fmt.Errorf("redirected to %q, which did not take us", next); next == r.doubted {
					return nil, err
				}
				forgiven := refused.forgive(next)
				if forgiven {
					tried = slices.DeleteFunc(tried, func(addr string) bool { return addr == next })
				} else if r.brief && refused.has(next) {
					return nil, err
				}
			} else if again := refused.note(addr, err); again && r.brief {
				return nil, fmt.Errorf("%q: %w", addr, err)
			}
			err, addr = fmt.Errorf("%q: %w", addr, err), next
		}
	}
	return nil, err
}

// refusals has when each address first turned us away in a pass, or the zero time once it has been given a second try.
type refusals map[string]time.Time

// note reports whether the address had turned us away before.
func (r refusals) note(addr string, err error) (again bool) {
	failure, fromNetwork := errors.AsType[net.Error](err)
	if again = r.has(addr); !again && (!fromNetwork || !failure.Timeout()) {
		r[addr] = time.Now()
	}
	return again
}

func (r refusals) has(addr string) bool {
	_, has := r[addr]
	return has
}

func (r refusals) forgive(addr string) bool {
	if r[addr].IsZero() || time.Since(r[addr]) < firstRetry {
		return false
	}
	r[addr] = time.Time{}
	return true
}

// knowsHeirs reports whether the peer is a hub that outlives its machines, and so is worth trying again at once.
func (k *keeper) knowsHeirs() bool {
	k.m.mu.Lock()
	defer k.m.mu.Unlock()
	return len(k.heirs) > 0
}

func (k *keeper) remember(addr string) {
	k.m.mu.Lock()
	defer k.m.mu.Unlock()
	k.last = addr
}

// addresses lists where to dial, if the peer's shard leads here.
func (k *keeper) addresses(ctx context.Context) ([]string, error) {
	leader, err := k.m.awaitLeader(ctx, k.peer, k.m.cfg.Limits.LeaderWait)
	if err != nil {
		return nil, err
	}
	k.m.mu.Lock()
	defer k.m.mu.Unlock()
	if leader != "" {
		if time.Since(k.wanted) > handOverAfter {
			k.forget()
		}
		return nil, errElsewhere
	}
	k.wanted = time.Now()
	return k.known(), nil
}

// known lists where the last link was made, who would take over from there, what else the peer told us, and what we were given. It needs m.mu.
func (k *keeper) known() []string {
	return slices.Concat([]string{k.last}, k.heirs, rotate(k.told), rotate(k.addrs))
}

// rotate picks a random start, which spreads a crowd of peers over a hub's machines.
func rotate(addrs []string) []string {
	first := rand.N(max(len(addrs), 1))
	return slices.Concat(addrs[first:], addrs[:first])
}

// dial makes one connection, and returns a running link or the address that it was redirected to.
func (k *keeper) dial(ctx context.Context, addr string, timeout time.Duration) (s *session, next string, err error) {
	c, err := k.m.open(ctx, addr, k.peer, timeout, k.m.ourInit())
	if err != nil {
		return nil, "", err
	}
	if s, next, err = k.introduce(ctx, c); s == nil {
		k.m.release(c.socket)
		return nil, next, err
	}
	go s.start()
	return s, "", nil
}

func (k *keeper) introduce(ctx context.Context, c *conn) (s *session, next string, err error) {
	keep := c.closeWith(ctx)
	defer keep()
	first, err := c.receive()
	if err != nil {
		return nil, "", err
	}
	if redirect, ok := first.(*lnwire.Redirect); ok {
		if !isAddr(redirect.Addr) {
			return nil, "", c.refuse(errors.New("redirect: address is not host:port"))
		}
		return nil, redirect.Addr, nil
	}
	init, err := k.m.checkInit(c, first)
	if err != nil {
		return nil, "", err
	}
	if !keep() {
		return nil, "", ctx.Err()
	}
	s, err = k.m.link(c, k.peer, init)
	if s != nil && k.forgotten() {
		s.end(errClosedHere, linger)
	}
	return s, "", err
}
