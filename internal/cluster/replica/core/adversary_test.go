package core

import (
	"bytes"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cluster/store"
	"harborlane.example/spliced/internal/contract/group"
)

var games = flag.Int("games", 100, "how many seeded games the adversary plays against Raft")

// adversary decides every move of some machines that share one group: which packet arrives, how late and
// how often, which disk flushes, and who campaigns. Time binds it in nothing. It judges Raft's promises
// after each move, from what was sent and flushed, and so need not wait until a breach loses a record.
type adversary struct {
	t       *testing.T
	rand    *rand.Rand
	players []*player
	wire    []flight
	// deaf is the share of its packets that each machine gets only later.
	deaf []float64
	// slow is the machine whose disk seldom flushes, if there is one of that number.
	slow int

	// wide has the group grow and shrink, and disks forget. Nobody is then invited without a leader.
	wide      bool
	forgetter forgetter

	votes     map[ballot]int // the candidate
	leaders   map[uint64]int // by term
	terms     map[uint64]uint64
	committed position
	epoch     uint32
}

type flight struct {
	from, to int
	packet   []byte
}

type ballot struct {
	voter int
	term  uint64
}

// player is a machine, and its Core's Outside.
type player struct {
	*adversary
	number int
	core   *Core
	db     *store.DB
	now    time.Time
	inputs []Input
	jobs   []func() error

	disk, unflushed []*Change
	flushed         []func()
	// term is the highest that its disk has, and reached the last entry of each term that it has had.
	term    uint64
	reached map[uint64]uint64
	// kept is reached since its disk last went back. The first replayable Changes of that disk need nothing from its DB.
	kept       map[uint64]uint64
	replayable int
	usedDB     bool
}

func (p *player) Append(records [][]byte, flushed func()) {
	for _, record := range records {
		change, err := DecodeChange(record)
		require.NoError(p.t, err)
		p.unflushed = append(p.unflushed, change)
	}
	p.flushed = append(p.flushed, flushed)
}

func (p *player) Background(job func() error) { p.jobs = append(p.jobs, job) }
func (p *player) Resume(input Input)          { p.inputs = append(p.inputs, input) }
func (p *player) Submit(GroupID, any)         {}
func (p *player) SetLeader(GroupID, int)      {}
func (p *player) Leader(GroupID) (int, bool)  { return 0, false }

func (p *player) Send(to int, packets [][]byte) {
	for _, packet := range packets {
		if m := UnpackRaft(packet); m.Is(voteReply) && !m.Refused {
			require.GreaterOrEqual(p.t, p.term, m.Term, "a vote waits for its term's flush")
			p.cast(m.Term, to)
		} else if m.Is(voteRequest) && p.term >= m.Term {
			p.cast(m.Term, p.number)
		}
		p.wire = append(p.wire, flight{p.number, to, bytes.Clone(packet)})
	}
}

func (p *player) cast(term uint64, candidate int) {
	if other, ok := p.votes[ballot{p.number, term}]; ok && other != candidate {
		p.t.Fatalf("machine %d has voted twice in term %d", p.number, term)
	}
	p.votes[ballot{p.number, term}] = candidate
}

func (p *player) note(change *Change) {
	at := change.After
	p.term = max(p.term, change.Term)
	for _, last := range []map[uint64]uint64{p.reached, p.kept} {
		last[at.Term] = max(last[at.Term], at.Index)
		for i, e := range change.Entries {
			last[e.Term] = max(last[e.Term], at.Index+uint64(i)+1)
		}
	}
}

func (p *player) flush() {
	for _, change := range p.unflushed {
		p.note(change)
	}
	for _, flushed := range p.flushed {
		flushed()
	}
	p.disk, p.unflushed, p.flushed = append(p.disk, p.unflushed...), nil, nil
	p.usedDB = p.usedDB || len(p.jobs) > 0
	if !p.usedDB {
		p.replayable = len(p.disk)
	}
	for _, job := range p.jobs {
		require.NoError(p.t, job())
		if _, mark := p.db.Group(0); mark != nil {
			change, err := DecodeChange(mark)
			require.NoError(p.t, err)
			p.note(change)
		}
	}
	p.jobs = nil
}

type scribbler struct{ env group.Env }

func (scribbler) Stop() {}

func (s scribbler) Step(events []any) time.Time {
	if len(events) > 0 {
		s.env.Put([]byte("k"), []byte("v"))
	}
	return time.Time{}
}

func (p *player) restart() {
	if p.core != nil {
		p.core.Close()
	}
	p.inputs, p.jobs, p.unflushed, p.flushed = nil, nil, nil, nil
	p.core = New(Config{
		Self: p.number, Machines: MinReplicas, Founder: p.number < MinReplicas, Seed: [32]byte{byte(p.rand.Uint32()), byte(p.rand.Uint32()), byte(p.rand.Uint32())},
		RetainBytes: 1 << 20, DB: p.db, Outside: p, Log: slog.New(slog.DiscardHandler),
	})
	p.core.Grow(len(p.deaf))
	for _, change := range p.disk {
		require.NoError(p.t, p.core.Replay(change))
	}
	p.core.Add(GroupID{}, func(env group.Env) group.App { return scribbler{env} })
}

func (p *player) raft() *raftGroup { return p.core.groups[GroupID{}].raft }

// move gives a machine one input, lets it run, and judges what it has done.
func (p *player) move(input func(s *raftGroup)) {
	s := p.raft()
	before, led := s.membership, s.state == leading
	input(s)
	p.judge(before, led)
	for again := true; again; again = len(p.inputs) > 0 {
		inputs := p.inputs
		p.inputs = nil
		for _, input := range inputs {
			before, led = p.raft().membership, p.raft().state == leading
			input.Enter(p.core)
			p.judge(before, led)
		}
		p.core.Run(p.now)
	}
	require.NoError(p.t, p.core.Err())
}

// enough is a majority, written out afresh.
func enough(c Membership, holds func(machine int) bool) bool {
	most := func(voters Voters) bool { return 2*len(slices.DeleteFunc(voters.List(), holds)) < voters.Len() }
	return most(c.Voters) && (!c.Joint || most(c.Goal()))
}

func (p *player) judge(before Membership, led bool) {
	s, applied := p.raft(), p.raft().log.at(p.raft().applied)
	p.epoch = max(p.epoch, s.membership.Epoch)
	if applied.Index > p.committed.Index {
		holds := func(machine int) bool { return p.players[machine].reached[applied.Term] >= applied.Index }
		if !led || applied.Term != s.term || !enough(before, holds) && !enough(s.membership, holds) {
			p.t.Fatalf("machine %d has applied %v, which is not committed", p.number, applied)
		}
		for index := max(p.committed.Index, s.log.base.Index); index <= applied.Index; index++ {
			p.terms[index] = s.log.at(index).Term
		}
		p.committed = applied
	}
	if term, ok := p.terms[applied.Index]; ok && term != applied.Term {
		p.t.Fatalf("machine %d has applied %v in the place of an entry of term %d", p.number, applied, term)
	}
	if s.state == leading && !led {
		p.judgeElection(s)
	}
	// What a machine has flushed of its leader's log stays in its own.
	if s.state != outside && s.log.last().Compare(position{Term: s.term, Index: p.kept[s.term]}) < 0 && p.kept[s.term] > 0 {
		p.t.Fatalf("machine %d has dropped entries of term %d", p.number, s.term)
	}
}

func (p *player) judgeElection(s *raftGroup) {
	if other, ok := p.leaders[s.term]; ok {
		p.t.Fatalf("term %d has had a leader already, machine %d", s.term, other)
	}
	p.leaders[s.term] = p.number
	if p.term >= s.term {
		p.cast(s.term, p.number)
	}
	voted := func(machine int) bool {
		candidate, ok := p.votes[ballot{machine, s.term}]
		return ok && candidate == p.number
	}
	if !enough(s.membership, voted) {
		p.t.Fatalf("machine %d leads term %d without a majority", p.number, s.term)
	}
	if s.term > p.committed.Term && s.applied < p.committed.Index && !s.log.holds(p.committed) {
		p.t.Fatalf("machine %d leads term %d without %v, which is committed", p.number, s.term, p.committed)
	}
}

// deliver mostly takes a recent packet, and sometimes leaves it on the wire.
func (a *adversary) deliver() {
	if len(a.wire) == 0 {
		return
	}
	i := len(a.wire) - 1 - a.rand.IntN(min(len(a.wire), []int{2, 4, 8, 8, 32, 400}[a.rand.IntN(6)]))
	f := a.wire[i]
	if a.rand.Float64() < max(a.deaf[f.from], a.deaf[f.to]) {
		return
	}
	if a.rand.IntN(5) > 0 {
		a.wire = slices.Delete(a.wire, i, i+1)
	}
	a.players[f.to].move(func(s *raftGroup) { s.core.Receive(f.from, f.packet) })
}

func (a *adversary) play(unrest int) {
	p := a.players[a.rand.IntN(len(a.players))]
	switch n := a.rand.IntN(1000 + unrest); {
	case n < 660:
		a.deliver()
	case n < 820:
		if p.number != a.slow || n < 666 {
			p.move(func(*raftGroup) { p.flush() })
		}
	case n < 900:
		p.move(func(*raftGroup) { p.now = p.now.Add(tickEvery) })
	case n < 970:
		p.move(func(s *raftGroup) { s.core.Submit(s.id, "write") })
	case n < 992:
		kind := []WishKind{MoveReplica, MoveReplica, MoveReplica, CancelMove, MoveLead}[a.rand.IntN(5)]
		p.move(func(s *raftGroup) {
			s.core.Steer(Wish{Epoch: s.membership.Epoch, Kind: kind, From: a.anyEnd(), To: a.anyEnd()})
		})
	case n < 999:
		a.deaf, a.slow = make([]float64, len(a.players)), a.rand.IntN(2*len(a.players))
		a.deaf[p.number] = []float64{0, 0.9, 1}[a.rand.IntN(3)]
	case n < 1000:
		p.move(func(*raftGroup) { p.restart() })
	case n%2 == 0:
		p.move(func(s *raftGroup) { s.miss(max(0, s.leader)) })
	case a.wide:
		p.unsettle()
	default:
		p.move((*raftGroup).onInvitation)
	}
}

// anyEnd draws one end of a move.
func (a *adversary) anyEnd() int {
	if a.wide && a.rand.IntN(4) == 0 {
		return Nobody
	}
	return a.rand.IntN(len(a.players))
}

func newAdversary(t *testing.T, seed uint64, machines int) *adversary {
	a := &adversary{t: t, rand: rand.New(rand.NewPCG(seed, 0)), votes: map[ballot]int{}, leaders: map[uint64]int{}, terms: map[uint64]uint64{}}
	a.deaf = make([]float64, machines)
	for number := range machines {
		db, err := store.Open(vfs.NewMem(), "/", 1<<20)
		require.NoError(t, err)
		p := &player{adversary: a, number: number, db: db, now: time.Unix(1e9, 0), reached: map[uint64]uint64{}, kept: map[uint64]uint64{}}
		a.players = append(a.players, p)
		p.restart()
		t.Cleanup(func() {
			p.core.Close()
			require.NoError(t, p.db.Close())
		})
	}
	return a
}

func TestRaftKeepsItsPromisesToAnAdversary(t *testing.T) {
	var terms, entries, changes int
	for seed := range uint64(*games) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			a := newAdversary(t, seed, 4)
			for range 20 {
				unrest := []int{0, 2, 10, 40, 100}[a.rand.IntN(5)]
				for range 1000 {
					a.play(unrest)
				}
			}
			terms, entries, changes = terms+len(a.leaders), entries+int(a.committed.Index), changes+int(a.epoch)
		})
	}
	t.Log(terms, "leaders,", entries, "entries and", changes, "changes of membership")
	require.Greater(t, min(terms, entries, changes), *games, "the games get somewhere")
}
