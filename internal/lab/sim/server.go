package sim

import (
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/cluster/replica/core"
)

// ailment is what is wrong with a chain server.
type ailment string

const (
	well    ailment = ""
	lagging ailment = "lagging" // it stays some blocks behind, and does not know that
	stalled ailment = "stalled" // it has lost its peers, and does not know that
	syncing ailment = "syncing" // it has the headers, and is fetching the blocks from far back
	pruned  ailment = "pruned"  // it knows the tip, and gives out no block
	dead    ailment = "dead"    // it refuses connections
	hung    ailment = "hung"    // it takes calls, and never answers
)

// server is one machine's chain server.
type server struct {
	ailment      ailment
	since, until time.Duration
	// from is its height when the ailment began, and lag how far behind a lagging one stays.
	from, lag int32
}

func (s *server) silent() bool { return s.ailment == dead || s.ailment == hung }

// serverHeight is that of the last block that the machine's server has told of.
func (m *machine) serverHeight() int32 {
	switch s, tip := &m.server, m.chain.Tip().Height; s.ailment {
	case well, pruned:
		return tip
	case lagging:
		return max(s.from, tip-s.lag)
	case syncing:
		return s.from + int32(int64(tip-s.from)*int64(m.now-s.since)/int64(s.until-s.since))
	default:
		return s.from
	}
}

// sicken gives a machine's server an ailment for a while, unless it has one.
func (m *machine) sicken(a ailment, d time.Duration, lag int32) {
	if m.server.ailment != well || d <= 0 {
		return
	}
	m.say(m, "has a %s CHAIN SERVER for %v", strings.ToUpper(string(a)), d)
	m.count("chain servers " + string(a))
	m.server = server{ailment: a, since: m.now, until: m.now + d, from: m.chain.Tip().Height, lag: lag}
	if a == syncing {
		m.server.from = pick(m.world, 1, max(1, m.server.from-lag))
	}
	m.after(d, m.cure)
}

func (m *machine) cure() {
	if m.server.ailment != well {
		m.say(m, "has its chain server back")
		m.server, m.hindered.stirred = server{}, m.now
	}
}

// sickenServers strikes a phone's server, one of the hub's, or all three in the same way.
func (w *world) sickenServers() {
	a, d, lag := pick(w, lagging, stalled, stalled, syncing, pruned, dead, hung), w.longOutage(), 1+w.rand.Int32N(pick[int32](w, 4, 60))
	victims := pick(w, pick(w, w.peers()...).machines, []*machine{pick(w, w.hub.machines...)}, w.hub.machines)
	w.amidPayments(pick(w, w.peers()...), func(*link) {
		for _, m := range victims {
			m.sicken(a, min(d, w.calmAt-w.now), lag)
			if a == syncing && w.oneIn(3) {
				m.reboot()
			}
		}
	})
}

// watch is what one process knows of its chain server. It stands in for chain.Client.
type watch struct {
	lookout *chain.Lookout
	tip     chain.Cursor
	// ran is when the process last looked, and resumed when it last did so after a gap. The server's
	// first answer after that comes at answerAt.
	ran, resumed, answerAt time.Duration
	// parked holds the calls that wait for the server.
	parked []func()
}

const (
	pollEvery = time.Second
	// maxTipAge is in blocks, as many as chain.DefaultMaxTipAge is on the real chain.
	maxTipAge = 12
)

func (l *life) clock() time.Time { return epoch.Add(l.skew + l.now) }

func (l *life) startWatch() {
	l.watch = watch{ran: l.now, resumed: l.now, lookout: &chain.Lookout{MaxTipAge: maxTipAge * max(l.blockGap, calmGap), Period: pollEvery}}
	if l.node == l.hub {
		l.watch.lookout.Quorum = 2
	}
	l.poll()
	l.later(pollEvery, l.beat)
}

// beat does what package machine does every second.
func (l *life) beat() {
	lookout := l.watch.lookout
	lookout.Beat(l.clock())
	l.retryParked()
	for _, other := range where(l.machines, func(*machine) bool { return !l.superseded }) {
		reached := other != l.machine && l.now >= max(l.mesh.cut[other.number][l.number], l.cutOff, other.cutOff, other.frozen)
		if reached && other.life != nil {
			lookout.Witness(l.clock(), other.String(), other.life.watch.tip.Height)
		}
		if other != l.machine && (!reached || other.life == nil) {
			l.Resume(core.Do(func(c *core.Core) { c.Miss(other.number) }))
		}
		if refused := reached && other.life == nil && other.refuses; refused != l.refused[other.number] {
			l.refused[other.number] = refused
			l.Resume(core.Do(func(c *core.Core) { c.SetStopped(other.number, refused) }))
		}
		reach := core.Doubtful
		if reached && other.life != nil && l.now >= l.mesh.cut[l.number][other.number] {
			reach = core.Answering
		}
		if reach != l.reach[other.number] {
			l.reach[other.number] = reach
			l.Resume(core.Do(func(c *core.Core) { c.SetReach(other.number, reach) }))
		}
	}
	if unfit := lookout.Sight(l.clock()).ChainUnsynced != ""; unfit != l.unfit {
		l.unfit = unfit
		l.say(l, "is blind: %t %s", unfit, lookout.Sight(l.clock()).Reason)
		l.Resume(core.Do(func(c *core.Core) { c.SetUnfit(unfit) }))
	}
	l.later(pollEvery, l.beat)
}

var errRefused = errors.New("connection refused")

// poll asks the server for its tip, and reports whether it has answered. A process that has just been
// suspended runs for a moment on what it knew before.
func (l *life) poll() bool {
	v := &l.watch
	if l.now-v.ran > 2*pollEvery {
		v.resumed, v.answerAt = l.now, l.now+l.upTo(400*ms)
		l.later(v.answerAt-l.now, l.retryParked)
	}
	v.ran = l.now
	v.lookout.Asked(l.clock())
	if l.server.ailment == dead {
		v.lookout.Failed(errRefused)
	}
	if l.server.silent() || l.now < v.answerAt {
		return false
	}
	v.tip = l.chain.Block(l.serverHeight()).Cursor
	// Stamps are given by the machine's own clock, whose error is small beside a real block's ten minutes.
	report := chain.Report{Height: v.tip.Height, Headers: v.tip.Height, Stamp: epoch.Add(l.skew + l.minedAt[v.tip.Height])}
	if l.server.ailment == syncing {
		report.Headers = l.chain.Tip().Height
	}
	v.lookout.Answered(l.clock(), report)
	return true
}

func (l *life) retryParked() {
	if l.poll() {
		parked := l.watch.parked
		l.watch.parked = nil
		for _, call := range parked {
			call()
		}
	}
}

// whenServed makes a call once the server answers and has no ailment but those that are listed.
func (l *life) whenServed(call func(), despite ...ailment) {
	if a := l.server.ailment; l.poll() && (a == well || slices.Contains(despite, a)) {
		call()
	} else {
		l.watch.parked = append(l.watch.parked, func() { l.whenServed(call, despite...) })
	}
}

// source is one process's chain.Source. It answers late, so nodes differ on where the chain is.
type source struct{ *life }

func (s source) Lookout() *chain.Lookout {
	if s.trusting {
		return nil
	}
	s.poll()
	return s.watch.lookout
}

func (s source) Tip() chain.Cursor {
	s.poll()
	return s.watch.tip
}

func (s source) FeeRate() ln.FeeRate { return s.estimate() }

func (s source) Next(after chain.Cursor, deliver func(*chain.Block)) {
	var lag time.Duration
	if after.Height >= s.chain.Tip().Height {
		lag = s.upTo(s.miner.lag)
	}
	s.chain.Source().Next(after, func(b *chain.Block) {
		s.later(lag, func() {
			if s.poll() && b.Height <= s.watch.tip.Height && s.server.ailment != pruned {
				deliver(b)
			} else {
				s.watch.parked = append(s.watch.parked, func() { s.Next(after, deliver) })
			}
		})
	})
}

func (s source) Outputs(outpoints []wire.OutPoint, done func([]chain.Output)) {
	answer := func(outputs []chain.Output) { done(s.fromStaleBlock(outpoints, outputs)) }
	s.later(s.upTo(30*ms), func() { s.whenServed(func() { s.chain.Source().Outputs(outpoints, answer) }, pruned, lagging) })
}

func (s source) Mempool(outpoints []wire.OutPoint, done func([]*wire.MsgTx)) {
	answer := func() {
		// A preimage in the mempool would make a thief's node give up its timeout.
		if s.server.ailment == well && !s.thief {
			s.chain.Source().Mempool(outpoints, done)
		} else {
			done(nil)
		}
	}
	s.later(s.upTo(30*ms), func() {
		// chain.Client holds a look until the server is synced, and a restored node's search for its own close rests on that.
		if s.amnesiac && (s.server.ailment == syncing || s.server.silent()) {
			s.whenServed(answer, lagging, stalled, pruned)
		} else {
			answer()
		}
	})
}

func (s source) Broadcast(tx *wire.MsgTx, done func(error)) {
	if !s.alive() {
		return
	}
	s.readDisks()
	s.checkBroadcastInVault(tx)
	s.checkBroadcast(tx)
	if s.intercept(tx) {
		if done != nil {
			done(nil)
		}
		return
	}
	s.whenServed(func() {
		s.chain.Source().Broadcast(tx, func(err error) {
			if err != nil && s.sound() && neverValid(err) {
				s.fail("%v broadcast %v, which no miner would take: %v", s, tx.TxHash(), err)
			}
			if done != nil {
				done(err)
			}
		})
	}, pruned, lagging)
}

// neverValid tells a transaction that is wrong from one that is early, late or outbid.
func neverValid(err error) bool {
	for _, reason := range []string{"script-verify", "bad-txns,", "bad-txns-inputs,", "standard", "min relay fee"} {
		if strings.Contains(err.Error(), reason) {
			return true
		}
	}
	return false
}

// lowestTip is the oldest view of the chain that any of the node's machines may act on.
func (n *node) lowestTip() int32 {
	tip := n.chain.Tip().Height
	for _, m := range n.machines {
		tip = min(tip, m.serverHeight())
	}
	return tip
}

// knownTip is the height that all of the node's machines can have heard of. A syncing server has the headers.
func (n *node) knownTip() int32 {
	tip := n.chain.Tip().Height
	for _, m := range n.machines {
		if m.server.ailment != syncing {
			tip = min(tip, m.serverHeight())
		}
	}
	return tip
}
