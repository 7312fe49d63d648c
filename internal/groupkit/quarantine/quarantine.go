// Package quarantine finds the input that makes a group's Step panic, and keeps it out.
//
// A Step that panics is discarded, and the group starts again from its rows. But peers, other groups and callers all
// repeat what was not answered, so it would panic again. The place of a panic does not say whose input caused it, since
// most work is done in batches. So every source of that Step's input becomes a suspect, later Steps take only a few suspects
// each, and a source that is the only suspect in a Step that panics is refused for a while.
package quarantine

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"time"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/network/peer"
)

const (
	// suspicion is how long a source stays a suspect if no culprit is found.
	suspicion = time.Minute
	// A culprit is refused for firstTerm. If it causes another panic within the probation that follows, the term doubles, up to longestTerm.
	firstTerm, longestTerm = time.Minute, 32 * time.Minute
	probation              = time.Hour
	// Each Step takes one in narrowing of the suspects, so each panic leaves that fraction of them.
	narrowing = 8
	// siege is the number of culprits at which a group takes no new strangers, since a node id costs nothing.
	siege = 3
)

// Kind is a kind of Source.
type Kind string

// The kinds.
const (
	Peer Kind = "peer"
	Mail Kind = "mail"
	Call Kind = "call"
)

// Source is a peer, another group's mail, or one request with all its repeats.
type Source struct {
	Kind Kind
	Name string
}

// OfPeer returns the Source of a peer's messages.
func OfPeer(id ln.NodeID) Source { return Source{Peer, id.String()} }

// OfMail returns the Source of a group's letters.
func OfMail(from group.Index) Source { return Source{Mail, fmt.Sprint("group ", from)} }

// sourceOf reports false for an event that cannot be refused, such as a block.
func sourceOf(event any) (Source, bool) {
	switch e := event.(type) {
	case *peer.Up:
		return OfPeer(e.Link.Peer()), true
	case *peer.Received:
		return OfPeer(e.Link.Peer()), true
	case *peer.Down:
		return OfPeer(e.Link.Peer()), true
	case *group.Message:
		return OfMail(e.From), true
	case *group.Call:
		digest := sha256.Sum256(codec.Pack(e.Request))
		return Source{Call, fmt.Sprintf("%T %x", e.Request, digest[:8])}, true
	}
	return Source{}, false
}

// Registry is what one machine knows of the suspects and culprits of a node's groups. It outlasts their Apps, but not the process.
// A nil Registry suspects nobody.
type Registry struct {
	log   *slog.Logger
	mu    sync.Mutex
	cases map[group.Index]*inquiry
}

// NewRegistry logs each culprit.
func NewRegistry(log *slog.Logger) *Registry {
	return &Registry{log: log, cases: map[group.Index]*inquiry{}}
}

// inquiry is one group's part of a Registry.
type inquiry struct {
	// suspects has the time until which each is one.
	suspects map[Source]time.Time
	culprits map[Source]sentence
	// implicated has the sources that the App has named for the Step that is failing.
	implicated []Source
}

type sentence struct {
	term  time.Duration
	until time.Time
}

// with passes use a group's inquiry, less what has expired.
func (r *Registry) with(index group.Index, now time.Time, use func(*inquiry)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.cases[index]
	if q == nil {
		q = &inquiry{suspects: map[Source]time.Time{}, culprits: map[Source]sentence{}}
		r.cases[index] = q
	}
	maps.DeleteFunc(q.suspects, func(_ Source, until time.Time) bool { return !now.Before(until) })
	maps.DeleteFunc(q.culprits, func(_ Source, s sentence) bool { return !now.Before(s.until.Add(probation)) })
	use(q)
}

func (q *inquiry) open() bool { return len(q.suspects)+len(q.culprits) > 0 }

func (q *inquiry) refuses(s Source, now time.Time) bool { return now.Before(q.culprits[s].until) }

// watches is true of a suspect, and of a culprit on probation.
func (q *inquiry) watches(s Source) bool {
	_, suspect := q.suspects[s]
	_, culprit := q.culprits[s]
	return suspect || culprit
}

// blame takes the sources of a Step that has panicked, and returns the culprit if that shows one.
func (q *inquiry) blame(sources []Source, now time.Time) (culprit Source, found bool) {
	again := map[Source]time.Time{}
	for _, s := range sources {
		if q.watches(s) {
			again[s], culprit = now.Add(suspicion), s
		}
	}
	switch len(again) {
	case 0:
		for _, s := range sources {
			q.suspects[s] = now.Add(suspicion)
		}
	case 1:
		term := min(max(2*q.culprits[culprit].term, firstTerm), longestTerm)
		q.culprits[culprit] = sentence{term, now.Add(term)}
		clear(q.suspects)
	default:
		q.suspects = again
	}
	return culprit, len(again) == 1
}

// Implicate is for an App whose Step is panicking. It names the sources of input that came in an earlier Step, and was read in this one.
func (r *Registry) Implicate(index group.Index, now time.Time, sources ...Source) {
	if r != nil {
		r.with(index, now, func(q *inquiry) { q.implicated = append(q.implicated, sources...) })
	}
}

// Besieged reports whether so many peers are being refused that a group should take no new ones.
func (r *Registry) Besieged(index group.Index, now time.Time) bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	q := r.cases[index]
	return q != nil && q.count(Peer, now) >= siege
}

// Refused counts the sources of one kind that any group refuses now.
func (r *Registry) Refused(kind Kind, now time.Time) (n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, q := range r.cases {
		n += q.count(kind, now)
	}
	return n
}

func (q *inquiry) count(kind Kind, now time.Time) (n int) {
	for s := range q.culprits {
		if s.Kind == kind && q.refuses(s, now) {
			n++
		}
	}
	return n
}
