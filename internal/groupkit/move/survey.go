package move

import (
	"bytes"
	"reflect"
	"slices"
	"time"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/slot"
)

// An override can take a group back to before it handed slots over, or to before it adopted them. So it starts no
// shard until it has asked the other groups what they own. That is a survey. It does not go by mail, since letters
// stored as stubs cannot be sent without a shard, and the question would wait behind them.

const (
	askEvery = 250 * time.Millisecond
	// lull is how long a void round waits for more rivals, unless all have answered. A new round for each would be cubic in the groups.
	lull = time.Second
	// patience is how long a survey waits for a silent group that cannot have slots of ours. It may have lost all its
	// disks, which must not stop the rest of the hub.
	patience = 10 * time.Second
)

// survey is stored until the next.
type survey struct {
	// Overrides is the group's own count, and ID is random, since an override can undo the last one's count too.
	Overrides uint32 `cbor:"1,keyasint,omitzero"`
	ID        uint64 `cbor:"2,keyasint,omitzero"`
	// Open says that the group has yet to decide what it owns.
	Open bool `cbor:"3,keyasint,omitzero"`
	// Partners are the other ends of the moves that the override broke off.
	Partners []group.Index `cbor:"4,keyasint,omitempty"`
	// Silent lists those that it decided without.
	Silent []group.Index `cbor:"5,keyasint,omitempty"`
}

type (
	question struct {
		Survey uint64 `cbor:"1,keyasint"`
		Round  uint64 `cbor:"2,keyasint"`
		// Known is the digest of the asker's claims. A group that has the same ones answers with only its own.
		Known []byte `cbor:"3,keyasint,omitempty"`
	}
	answer struct {
		Round  uint64 `cbor:"1,keyasint"`
		Claims claims `cbor:"2,keyasint"`
		// Groups are others to ask.
		Groups []group.Index `cbor:"3,keyasint,omitempty"`
		// Moving is the move that the group is the source of.
		Moving *progress `cbor:"4,keyasint,omitzero"`
		Used   bool      `cbor:"5,keyasint,omitzero"`
		// Sure is the control group's word that it knows of every handover, except to the Partners of the asker's open moves.
		Sure     bool          `cbor:"6,keyasint,omitzero"`
		Partners []group.Index `cbor:"7,keyasint,omitempty"`
		Kept     []kept        `cbor:"8,keyasint,omitempty"`
	}
)

// poll is one leader's progress with a survey. The next leader asks again.
type poll struct {
	// round is random. Only the answers to its questions count.
	round   uint64
	askedAt time.Time
	// waited is how long the round had lasted at countedAt, which is zero until it begins.
	waited    time.Duration
	countedAt time.Time
	// named and answered are sorted.
	named, answered []group.Index
	// voidedAt is when a new rival last asked, or zero. Such a round decides nothing.
	voidedAt time.Time
	// heard merges what the answers add to our claims. claimed lists what each group says of itself, and is not merged.
	heard, claimed claims
	sure           bool
	partners       []group.Index
	warned         bool
	loans          []loan
	retrieval      *retrieval
}

func (p *poll) void() bool { return !p.voidedAt.IsZero() }

// lasted is how long the round has been asking. A jump of the clock adds little, since nobody could answer during it.
func (p *poll) lasted(now time.Time) time.Duration {
	if p.countedAt.IsZero() {
		return 0
	}
	return p.waited + min(now.Sub(p.countedAt).Abs(), lull)
}

func (p *poll) has(g group.Index) bool {
	_, answered := slices.BinarySearch(p.answered, g)
	return answered
}

// overridden reports whether the group has had an override that no survey has been begun for.
func (m *member) overridden() bool { return m.Hub && m.env.Overrides() != m.Survey.Overrides }

func (m *member) beginSurvey(partners ...group.Index) {
	m.Survey = survey{Overrides: m.env.Overrides(), ID: m.env.Rand().Uint64(), Open: true, Partners: distinct(m.Survey.Partners, partners)}
	m.Early, m.dirty = nil, true
}

func (m *member) silent() []group.Index {
	if !m.Survey.Open {
		return m.Survey.Silent
	}
	all := slices.Concat(m.Claims.owners(), m.Survey.Partners, m.poll.named, m.known(), []group.Index{group.Control})
	return distinct(slices.DeleteFunc(all, func(g group.Index) bool { return g == m.self || m.poll.has(g) }))
}

// ask returns when it is next due, or the zero time once all have answered.
func (m *member) ask() (wake time.Time) {
	silent, now := m.silent(), m.env.Now()
	if p := &m.poll; p.void() && (len(silent) == 0 || p.countedAt.IsZero() || now.Sub(p.voidedAt).Abs() >= lull) {
		*p = poll{named: p.named}
		silent = m.silent()
	}
	if len(silent) == 0 {
		return wake
	}
	if m.poll.countedAt.IsZero() {
		m.poll.round = m.env.Rand().Uint64()
	}
	m.poll.waited = m.poll.lasted(now)
	m.poll.countedAt = now
	if now.Sub(m.poll.askedAt).Abs() >= askEvery {
		m.poll.askedAt = now
		q := question{Survey: m.Survey.ID, Round: m.poll.round, Known: m.Claims.digest()}
		for _, g := range silent {
			m.env.Send(g, new(q))
		}
	}
	return m.poll.askedAt.Add(askEvery)
}

func (m *member) reply(to group.Index, q *question, a answer) {
	if m.Survey.Open && !slices.Contains(m.rivals, q.Survey) {
		// What the asker told us before its override may no longer hold. And it is about to hear that we lack some slots,
		// so we must not take them on the strength of that.
		m.rivals, m.poll.voidedAt, m.poll.retrieval = append(m.rivals, q.Survey), m.env.Now(), nil
	}
	a.Round, a.Claims = q.Round, m.working()
	if m.Out != nil && m.Out.Move.To == to { // If it has lost the slots, it must wait for our rows.
		a.Claims = m.Claims
	}
	if q.Known != nil && bytes.Equal(q.Known, a.Claims.digest()) {
		a.Claims = a.Claims.of(m.self)
	}
	m.env.Fence() // A deposed leader would not know of the last handover.
	m.env.Send(to, &a)
}

// hear reports whether the answer is news.
func (m *member) hear(from group.Index, a *answer) bool {
	p := &m.poll
	if a.Round != p.round || m.Survey.Open && p.has(from) {
		return false
	}
	silent := m.silent()
	if !slices.Contains(silent, from) {
		return false
	}
	if !m.Survey.Open {
		m.learn(from, a.Claims.of(from))
		m.Survey.Silent = except(silent, from)
		return true
	}
	p.answered, p.named = distinct(p.answered, []group.Index{from}), distinct(p.named, a.Claims.owners(), a.Groups)
	p.sure, p.partners = p.sure || a.Sure, append(p.partners, a.Partners...)
	for _, k := range a.Kept {
		p.loans = append(p.loans, loan{k, from})
	}
	if out := a.Moving; out != nil && out.Move.Merge && out.Move.To != m.self && len(out.Move.Slots.Intersect(m.mine())) == 0 {
		// The source may yet take the slots back, and must have had our broadcasts then. A target that has adopted says so itself.
		a = &answer{Claims: a.Claims.without(a.Claims.of(out.Move.To).slots().Intersect(out.Move.Slots))}
	}
	if news := a.Claims.newTo(m.Claims); len(news) > 0 {
		p.heard = p.heard.merge(news...)
	}
	p.claimed = append(p.claimed, a.Claims.of(from)...)
	if len(m.silent()) >= len(silent) { // it has named another group
		p.askedAt = time.Time{}
	}
	return true
}

// heardEnough reports whether the group can decide what it owns.
func (m *member) heardEnough() bool {
	if m.poll.void() {
		return false
	}
	silent := m.silent()
	if len(silent) == 0 {
		return true
	}
	if m.poll.lasted(m.env.Now()) < patience {
		return false
	}
	silent = except(silent, group.Control)
	if m.self == group.Control || len(silent) == 0 {
		return true
	}
	heard := m.Claims.merge(m.poll.heard...)
	suspects := distinct(m.Survey.Partners, m.poll.partners, heard.within(m.mine()).owners())
	return m.poll.sure && len(except(silent, suspects...)) == len(silent)
}

// warnIfStuck tells the operator, once, whom a survey still waits for when its patience has run out.
func (m *member) warnIfStuck() {
	if p := &m.poll; !p.warned && !p.void() && p.lasted(m.env.Now()) >= patience {
		p.warned = true
		m.Log.Error("this group has had an override, and serves nothing until the groups that may have its slots answer; start their machines, on empty disks if need be",
			"group", m.self, "silent", m.silent())
	}
}

// forgotten returns the slots that the group adopted in records that it has lost, and that no other group still claims.
func (m *member) forgotten() slot.Set {
	return m.Claims.merge(m.poll.heard...).of(m.self).slots().Without(m.mine()).Without(m.poll.claimed.slots())
}

// decide ends the survey. What a group says of itself counts for more than any hearsay, because it has the rows.
func (m *member) decide() {
	p, heard := &m.poll, m.Claims.merge(m.poll.heard...)
	own := m.working().of(m.self)
	ours := own.merge(p.claimed...).of(m.self).slots().Union(m.forgotten())
	next := heard
	overrule := func(with claims) { next = next.without(with.slots()).merge(with...) }
	overrule(p.claimed.within(heard.of(m.self).slots().Without(ours)))
	if m.Out.handedOver() { // We keep the rows for the target, unless it has adopted them, or even passed them on.
		unmoved := heard.of(m.self).slots().Union(heard.of(m.Out.Move.To).slots())
		overrule(m.Claims.of(m.self).within(m.Out.Move.Slots.Intersect(unmoved)).merge(p.claimed...).of(m.self))
	}
	if !reflect.DeepEqual(heard.within(ours), own.within(ours)) {
		next = next.merge(claim{Slots: ours, Owner: m.self, Version: heard.version() + outbid})
	}
	m.Survey.Silent = m.silent()
	m.Claims, m.Survey.Open, m.Survey.Partners, m.dirty = next, false, nil, true
	m.announce(p.answered...)
	if lost := own.slots().Without(ours); len(lost) > 0 {
		m.Log.Warn("this group had handed over slots in records that it has lost, and leaves them to their new owner", "group", m.self, "slots", lost)
	}
}

// outbid is added to a version to beat a handover that some group may have heard of.
const outbid = 2
