// Package shipping keeps a phone's state in a vault, and restores it from there. docs/vault.md is the manual, and
// journal/vault.md has the reasons.
//
// A Shipper stands between the phone's two state machines and the replica that runs them. It copies each Step's writes
// to a chain of encrypted entries in the vault, and holds each effect for as long as its class demands. These rules follow:
//
//  1. A sealed head has the record behind every effect that has left, but for the free ones.
//  2. An open head lacks at most recovery.Window signatures and as many revocations, and nothing binding.
//  3. A superseded device does nothing binding that its successor lacks.
//  4. No penalty or claim waits for the vault, and none of these rules depends on a clock while the vault loses nothing.
//
// Like the state machines, it has no sockets, clocks or goroutines. All its decisions are made in their Steps.
package shipping

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/keeper/link"
	"harborlane.example/spliced/internal/keeper/vault"
	"harborlane.example/spliced/internal/money/recovery"
)

// Config describes one run of a phone.
type Config struct {
	Ring  *keys.Ring
	Claim Claim
	// Formers have yet to hear that the wallet has left them.
	Formers []Tenancy
	// Token enrols the wallet, if the vault does not know it.
	Token string
	// Imprint and Birth are the node's, as in a Lineage.
	Imprint uint64
	Birth   int32
	// Leave has the Shipper do nothing but tell the vault that the wallet goes on without it.
	Leave bool
	// Call sends the vault a request that is answered with a head. It must not block, and calls done at most once, from any goroutine.
	Call func(request any, done func(*vault.Head, error))
	Log  *slog.Logger
}

// State is how a device stands with its vault.
type State uint8

const (
	// Connecting begins each run. Changes wait for it to end.
	Connecting State = iota
	// Attached follows an acknowledged write.
	Attached
	// Detached follows Patience without one. The node has no peers and refuses changes, but it guards its channels on chain.
	Detached
	// Superseded is Detached for good, because another device has the wallet.
	Superseded
	// Left ends a run with Config.Leave.
	Left
)

// Status is a Shipper's at one moment.
type Status struct {
	State State
	// Protected says that a new device could restore all the rows, and Sealed that this would be exact.
	Protected, Sealed bool
	// MayStop says that all is done that Seal has asked for.
	MayStop bool
	// MayDial is false until the vault has shown that no other device has the wallet, since the hub keeps only a node's newest link.
	MayDial bool
	// AwaitsHub says that a restored node begins nothing yet.
	AwaitsHub bool
	// Refilled says that the vault was found to have lost entries, in this run.
	Refilled bool
	// NearQuota says that the rows take over half of what the vault's quota allows them, and Full that no invoice or payment is made.
	NearQuota, Full bool
	// Failing says that the last call has failed.
	Failing bool
	// Trouble says why the State is not Attached.
	Trouble string
}

// Alarm says what needs the user's attention, or is empty.
func (s Status) Alarm() string {
	switch {
	case s.State >= Detached:
		return s.Trouble
	case s.Full:
		return ErrFull.Message
	case s.NearQuota:
		return "the wallet is near its vault's quota, at which payments would stop; prune its history, or move to another vault"
	case s.Refilled:
		return "the vault had lost part of this wallet's state, which is therefore sent again; if that recurs, move to another vault"
	}
	return ""
}

// Shipper serves one run of a phone. Its methods may be called from any goroutine.
type Shipper struct {
	cfg   Config
	crypt crypt

	mu    sync.Mutex
	gates [groups]*gate
	// seq numbers the records of both groups in one order, in which no letter is received before it is sent. So the
	// vault always holds a state that a power cut could have left. It keeps up with the clock, so that what an old copy
	// of the directory writes after a rollback is numbered beyond all that was lost, and is not taken for part of that.
	seq uint64
	// queue has what the vault has not acknowledged, in that order.
	queue []*item
	uplink
	sealer
	state    State
	trouble  error
	hubHeard bool
	refilled bool
	// news has what the shard has yet to ask for.
	news recovery.VaultNews

	shown   Status
	changed chan struct{}
}

// New returns a Shipper that begins once both groups have been started through Wrap.
func New(cfg Config) *Shipper {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	s := &Shipper{cfg: cfg, crypt: newCrypt(cfg.Ring), hubHeard: !cfg.Claim.Restored, changed: make(chan struct{})}
	s.shown = s.status()
	return s
}

// Wrap puts a group behind the Shipper's gate.
func (s *Shipper) Wrap(start group.Start) group.Start {
	return func(env group.Env) group.App {
		g := &gate{Env: env, shipper: s}
		s.join(g, g.journal.load(env, s.cfg.Claim.ID))
		g.app = start(g)
		return g
	}
}

func (s *Shipper) join(g *gate, unacked []*item) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if before := s.gates[g.Self()]; before != nil { // A Step has been abandoned, and the disk lacks its record.
		g.journal.acked, s.head, s.flight, s.headOpen = before.journal.acked, nil, nil, false
		s.queue = slices.DeleteFunc(s.queue, func(i *item) bool { return i.slice != nil || i.group == g.Self() })
	}
	s.gates[g.Self()], s.seq = g, max(s.seq, g.journal.last.Seq)
	g.enqueue(slices.DeleteFunc(unacked, func(i *item) bool { return i.at.Seq <= g.journal.acked.Seq })...)
	slices.SortStableFunc(s.queue, func(a, b *item) int { return cmp.Compare(a.at.Seq, b.at.Seq) })
	s.flushTo[g.Self()] = min(s.flushTo[g.Self()], g.journal.last.Seq)
	g.needed = g.journal.last.Seq // The last run may have been ahead.
	s.hubHeard = s.hubHeard || g.journal.stored.HubHeard
	stored := g.journal.stored
	if g.Self() == shard { // Its Step is the one that has stored a loss before the vault is written to.
		s.news.Restored = s.cfg.Claim.Restored && !stored.HubHeard
		s.acked.protected = s.state != Superseded && (s.acked.protected || stored.Whole && stored.Checked)
	}
	if stored.Superseded && (stored.Checked || s.cfg.Claim.Restored || stored.Acked.Seq > 0) {
		s.supersede()
	}
}

// begun reports whether both groups have read their journals, and made their first records.
func (s *Shipper) begun() bool {
	return !slices.ContainsFunc(s.gates[:], func(g *gate) bool { return g == nil || !g.loaded || g.journal.first.Seq == 0 })
}

// poke is the event that has a group take a Step.
type poke struct{}

func (s *Shipper) poke(index group.Index) {
	if g := s.gates[index]; g != nil && !g.poked {
		g.poked = true
		g.Post(poke{})
	}
}

// change makes a change from outside the Steps.
func (s *Shipper) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	s.publish()
	s.poke(shard)
}

// HubIsGone lets a restored node begin things although its hub has not answered.
func (s *Shipper) HubIsGone() { s.change(s.hearHub) }

func (s *Shipper) hearHub() {
	s.hubHeard = true
	s.poke(group.Control)
	s.poke(shard)
}

// Watch returns the Status, and a channel that is closed when that has changed.
func (s *Shipper) Watch() (Status, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.shown, s.changed
}

func (s *Shipper) publish() {
	if now := s.status(); now != s.shown {
		close(s.changed)
		s.shown, s.changed = now, make(chan struct{})
	}
}

func (s *Shipper) status() Status {
	return Status{
		State: s.state, Protected: s.acked.protected, Sealed: s.acked.protected && s.acked.sealed, MayStop: s.mayStop(),
		MayDial: s.admitsLinks() && !s.checking, AwaitsHub: !s.hubHeard, Refilled: s.refilled, NearQuota: s.acked.nearQuota, Full: s.acked.full,
		Failing: s.trouble != nil && !s.enrols, Trouble: s.describeTrouble(),
	}
}

func (s *Shipper) admitsLinks() bool { return s.state == Attached || s.state == Connecting && s.judged }

func (s *Shipper) describeTrouble() string {
	switch {
	case s.state == Attached || s.state == Left:
		return ""
	case s.state == Superseded:
		return "another device has taken over this wallet; to use it here, restore it afresh"
	case s.atQuota && errors.Is(s.trouble, link.OverQuota):
		return fmt.Sprintf("the node cannot write to its vault: %v; prune its history, or move to another vault", s.trouble)
	case s.trouble != nil:
		return fmt.Sprintf("the node cannot write to its vault: %v", s.trouble)
	}
	return "the node has yet to hear from its vault"
}

// enter changes the State, about which both gates may have something to do.
func (s *Shipper) enter(state State) {
	s.state = state
	s.poke(group.Control)
	s.poke(shard)
}

func (s *Shipper) supersede() {
	s.queue, s.acked, s.headOpen = nil, acknowledged{}, false
	s.enter(Superseded)
}

// due takes the zero time for never.
func due(at, now time.Time) bool { return !at.IsZero() && !at.After(now) }
