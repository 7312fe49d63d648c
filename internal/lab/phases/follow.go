package phases

import (
	"cmp"
	"slices"
	"time"
)

// aftermath is how long the queue that a collection leaves is put down to it.
const aftermath = Instant(500 * time.Millisecond)

// Phase is something that a payment waits for.
type Phase string

// The phases.
const (
	Network   Phase = "The network to the peers"
	Offering  Phase = "Before the payer's last offer: admission and retries"
	Turn      Phase = "Unread, or waiting for a turn at the hub"
	Mail      Phase = "Mail between shards, waiting likewise"
	Computing Phase = "Computing: the Step that holds the payment"
	Gate      Phase = "The gates: replication and flushes, and then the write"
	Round     Phase = "A round under way, or lingering"
	PeersTurn Phase = "The peers' delay lines, sockets and turns"
	PeersStep Phase = "The peers' Steps and gates"
)

var allPhases = []Phase{Network, Offering, Turn, Mail, Computing, Gate, Round, PeersTurn, PeersStep}

// process is a Trace, and the hub's machine that made it or atPeers.
type process struct {
	*Trace
	machine int
}

const atPeers = -1

// sighting is a note with its place.
type sighting struct {
	note
	step
	log     *log
	process *process
}

// side is what the hub saw, or what the peers did.
type side struct {
	// channels has each one's sightings in order, and byMark the last of each message.
	channels map[mark][]*sighting
	byMark   map[message]*sighting
}

type message struct {
	mark mark
	kind kind
	out  bool
}

func newSide(processes []*process) side {
	s := side{map[mark][]*sighting{}, map[message]*sighting{}}
	for _, p := range processes {
		for i := range p.Logs {
			l := &p.Logs[i]
			for _, n := range l.Notes {
				seen := &sighting{n, l.Steps[n.Step], l, p}
				s.channels[n.Channel] = append(s.channels[n.Channel], seen)
				if key := (message{n.Mark, n.Kind, n.Out}); s.byMark[key] == nil || s.byMark[key].Began < seen.Began {
					s.byMark[key] = seen
				}
			}
		}
	}
	for _, list := range s.channels {
		slices.SortStableFunc(list, func(a, b *sighting) int { return cmp.Compare(a.Began, b.Began) })
	}
	return s
}

// sentAfter is the first such message that a channel sent in the Step of another, or later.
func (s side) sentAfter(from *sighting, k kind) *sighting {
	list := s.channels[from.Channel]
	first, _ := slices.BinarySearchFunc(list, from.Began, func(o *sighting, t Instant) int { return cmp.Compare(o.Began, t) })
	if i := slices.IndexFunc(list[first:], func(o *sighting) bool { return o.Out && o.Kind == k }); i >= 0 {
		return list[first+i]
	}
	return nil
}

// path is a payment's critical path. Its phases add up to its latency.
type path struct {
	payment
	phases    map[Phase]time.Duration
	onMachine map[int]time.Duration
	// These say what it met on a machine of the hub, and at the peers.
	collection, checkpoint, peersCollection, peersCheckpoint bool
}

func (p *path) latency() time.Duration { return time.Duration(p.Ended - p.Due) }

// walk follows a payment. Once a message is missing, at is nil and nothing more happens.
type walk struct {
	path
	hub, peers side
	// at is the last message, and now is how far the phases go.
	at  *sighting
	now Instant
}

// follow takes the two round trips with each peer. It fails if a message is missing, as after a reconnection.
func follow(pay payment, hub, peers side) (_ *path, ok bool) {
	w := &walk{path: path{payment: pay, phases: map[Phase]time.Duration{}, onMachine: map[int]time.Duration{}}, hub: hub, peers: peers, now: pay.Due}
	if w.at = peers.byMark[message{pay.Hash, add, true}]; w.at == nil {
		return nil, false
	}
	w.until(Offering, w.at.Began)
	w.answer(commit)
	w.answer(commit)
	w.answer(revoke)
	w.forward(add)
	w.answer(commit)
	w.answer(commit)
	w.answer(revoke)
	w.send(peers.byMark[message{pay.Hash, fulfil, true}])
	arrival := w.forward(fulfil)
	if early := peers.byMark[message{pay.Hash, notice, false}]; early != nil && w.at != nil {
		w.until(Computing, min(arrival.Ended, early.Began))
		w.cross(early, PeersTurn)
	} else {
		w.send(w.at)
	}
	if w.at == nil || w.now > pay.Ended {
		return nil, false
	}
	w.until(PeersStep, pay.Ended)
	return &w.path, true
}

func (w *walk) atHub() bool { return w.at.process.machine != atPeers }

// until gives a phase the time up to t, in the process of the last message.
func (w *walk) until(phase Phase, t Instant) {
	if t <= w.now {
		return
	}
	p, from := w.at.process, w.now
	w.phases[phase] += time.Duration(t - from)
	w.now = t
	if phase == Network {
		return
	}
	collection := p.ever(from-aftermath, t, func(g gauge) bool { return g.Collecting })
	checkpoint := p.ever(from, t, func(g gauge) bool { return g.Checkpointing })
	if w.atHub() {
		w.onMachine[p.machine] += time.Duration(t - from)
		w.collection, w.checkpoint = w.collection || collection, w.checkpoint || checkpoint
	} else {
		w.peersCollection, w.peersCheckpoint = w.peersCollection || collection, w.peersCheckpoint || checkpoint
	}
}

// ever looks at the gauges in a span, and at the one that ends it.
func (p *process) ever(from, to Instant, is func(gauge) bool) bool {
	after := func(t Instant) int {
		i, _ := slices.BinarySearchFunc(p.Gauges, t, func(g gauge, t Instant) int { return cmp.Compare(g.At, t) })
		return i
	}
	return slices.ContainsFunc(p.Gauges[after(from):min(after(to)+1, len(p.Gauges))], is)
}

// answer sends the channel's next message of a kind.
func (w *walk) answer(k kind) {
	if w.at != nil && w.atHub() {
		w.send(w.hub.sentAfter(w.at, k))
	} else if w.at != nil {
		w.send(w.peers.sentAfter(w.at, k))
	}
}

// send takes a message from the Step that made it to the one that read it.
func (w *walk) send(out *sighting) {
	if w.at == nil || out == nil {
		w.at = nil
		return
	}
	w.at = out
	w.until(Round, out.Began)
	w.leave()
	to, turn := w.hub, Turn
	if w.atHub() {
		to, turn = w.peers, PeersTurn
	}
	w.cross(to.byMark[message{out.Mark, out.Kind, false}], turn)
}

// cross goes over the network, to the Step that read a message.
func (w *walk) cross(in *sighting, turn Phase) {
	out := w.at
	if w.at = in; in != nil {
		w.until(Network, min(w.now+Instant(out.log.OneWay+in.log.OneWay), in.Began))
		w.until(turn, in.Began)
	}
}

// leave ends the last message's Step.
func (w *walk) leave() {
	if w.atHub() {
		w.until(Computing, w.at.Ended)
		w.until(Gate, w.at.Left)
	} else {
		w.until(PeersStep, w.at.Left)
	}
}

// forward goes to the hub's other channel, and returns the Step that got the letter. That is taken to be in the first mail from its shard after the gate.
func (w *walk) forward(k kind) (arrival step) {
	from, out := w.at, w.hub.byMark[message{w.Hash, k, true}]
	if from == nil || out == nil {
		w.at = nil
		return step{}
	}
	if from.log == out.log {
		w.at = out
		return from.step
	}
	w.leave()
	steps, arrival := out.log.Steps[:out.Step], out.step
	first, _ := slices.BinarySearchFunc(steps, w.now, func(s step, t Instant) int { return cmp.Compare(s.Began, t) })
	if i := slices.IndexFunc(steps[first:], func(s step) bool { return s.Mail&mailBit(from.log.Group) != 0 }); i >= 0 {
		arrival = steps[first+i]
	}
	w.at = out
	w.until(Mail, arrival.Began)
	return arrival
}
