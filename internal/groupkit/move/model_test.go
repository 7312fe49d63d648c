package move_test

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
	"harborlane.example/spliced/internal/groupkit/move/movetest"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many random runs each test of moves makes")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
)

// hub runs the real protocol and mail between toy groups.
type hub struct {
	world  *grouptest.World
	rand   *rand.Rand
	mail   *grouptest.Node
	node   move.Node
	groups []*grouptest.Group
	// shownPlan is the last that the control group has stored.
	shownPlan *move.Plan
	// failure is the first rule that was broken.
	failure string
	// lossy says that an override may have lost records.
	overridden, lossy bool
	// salvaged says that slots have been joined to rows from another moment, so that some take blocks again.
	salvaged bool
	// owners has the group that last loaded each actor, and shown the last state of each lineage that has passed a gate.
	owners [actors + 1]group.Index
	shown  map[uint64]uint64
	// doubted counts the loads of an actor in another epoch than its own.
	doubted int
	// height is the tip of a chain that every shard reads, at its own pace.
	height  uint64
	late    []func()
	backups map[*grouptest.Group][]grouptest.Disk
}

func newHub(seed uint64, shards int) *hub {
	w := grouptest.New(seed)
	h := &hub{world: w, rand: w.Rand, mail: w.NewNode(), shown: map[uint64]uint64{}, backups: map[*grouptest.Group][]grouptest.Disk{}}
	h.node = move.Node{Shards: shards, Hub: true, Log: slog.New(salvages{slog.DiscardHandler, &h.salvaged}), Config: move.Config{
		ChunkKeys: 50 + h.rand.IntN(500), Known: h.known, OnPlan: h.found,
		Audit: movetest.Audit(func(string, ...any) { h.fail("the target adopted other rows") }),
	}}
	h.groups = append(h.groups, h.mail.Add(group.Control, h.startControl))
	h.grow(group.Shard(shards - 1))
	w.Run()
	h.doubted = 0
	return h
}

func (h *hub) fail(rule string) {
	if h.failure == "" {
		h.failure = rule
	}
}

func (h *hub) known() (all []group.Index) {
	for i := range h.groups {
		all = append(all, group.Index(i))
	}
	return all
}

func (h *hub) found(p *move.Plan) {
	h.shownPlan = p
	for _, g := range p.Groups {
		h.grow(g.Index)
	}
}

func (h *hub) grow(last group.Index) {
	for i := group.Index(len(h.groups)); i <= last; i++ {
		h.groups = append(h.groups, h.mail.Add(i, move.Shard(h.node, h.startShard)))
	}
}

func (h *hub) control() *grouptest.Group { return h.groups[group.Control] }

func (h *hub) plan() *move.Plan { return h.control().Ask(&move.GetPlan{}).(*move.Plan) }

func (h *hub) say(c chat) {
	for _, g := range h.groups {
		g.Submit(c)
	}
}

// override takes a group back to a disk of its own.
func (h *hub) override(g *grouptest.Group, to grouptest.Disk) {
	g.Stop()
	g.SetDisk(to)
	g.Overrides++
	h.overridden, h.lossy = true, true
}

// overrideInPlace is an override that loses nothing.
func (h *hub) overrideInPlace(g *grouptest.Group) {
	g.Stop()
	g.Overrides++
	h.overridden = true
}

// overrides says which kind a random run has.
type overrides int

const (
	noOverrides overrides = iota
	losslessOverrides
	lossyOverrides
)

// someRequest draws a move from the map that the control group last showed.
func (h *hub) someRequest(m *slot.Map) *move.Request {
	owners := m.Owners()
	slots := m.Slots(owners[h.rand.IntN(len(owners))])
	if h.rand.IntN(3) == 0 {
		return &move.Request{ID: h.rand.Uint64(), Slots: slots, To: owners[h.rand.IntN(len(owners))]}
	}
	a, b := slot.Slot(h.rand.Uint32()), slot.Slot(h.rand.Uint32())
	return &move.Request{ID: h.rand.Uint64(), Slots: slots.Intersect(slot.Set{{First: min(a, b), Last: max(a, b)}})}
}

// shake runs traffic and moves under crashes, outages and a network that loses, delays and repeats.
func (h *hub) shake(kind overrides) {
	r, lateness := h.rand, h.rand.Float64()*0.3
	h.world.Loss = r.Float64() * 0.1
	// Letters overtake each other only while one way between two groups is slower than a way round it.
	cut := map[[2]group.Index]bool{}
	h.mail.Drop = func(from, to group.Index, body any) bool {
		if cut[[2]group.Index{from, to}] {
			return true
		}
		if r.Float64() > lateness {
			return false
		}
		h.late = append(h.late, func() { h.groups[to].Submit(&group.Message{From: from, Body: body}) })
		return r.IntN(3) > 0
	}
	talkers := r.Perm(actors + 1)[:4+r.IntN(actors-2)] // With few, a race between one pair is likelier.
	talker := func() actor { return actor(talkers[r.IntN(len(talkers))]) }
	asked := h.control().Call(&move.GetPlan{})
	for turn := 0; turn < 20_000 && h.failure == ""; turn++ {
		g := h.groups[r.IntN(len(h.groups))]
		switch x := r.IntN(2000); {
		case x < 60 || x >= 1800 && x < 1950 && h.switching():
			h.say(chat{talker(), talker(), r.IntN(24)})
		case x < 66 && len(h.groups) < 8:
			if plan, ok := asked.Answer.(*move.Plan); ok {
				h.control().Call(h.someRequest(plan.Map))
				if len(plan.Moves) > 0 && r.IntN(8) == 0 {
					h.control().Call(&move.Cancel{ID: plan.Moves[len(plan.Moves)-1].ID})
				}
			}
			asked = h.control().Call(&move.GetPlan{})
		case x < 66:
		case x >= 1994:
			h.height++
		case x >= 1984:
			clear(cut)
			for range len(h.groups) {
				cut[[2]group.Index{group.Index(r.IntN(len(h.groups))), group.Index(r.IntN(len(h.groups)))}] = true
			}
		case x < 76 && g.App() != nil:
			g.CrashMidFlush()
		case x < 78:
			g.Stop()
		case x < 82:
			g.Stalled = true
		case x < 180:
			h.revive(g)
		case x < 300 && len(h.late) > 0:
			i := r.IntN(len(h.late))
			h.late[i]()
			h.late = slices.Delete(h.late, i, i+1)
		case x < 340:
			h.world.Skip(time.Duration(r.IntN(200)) * time.Millisecond)
		case kind == losslessOverrides && (x < 341 || x < 350 && h.switching()):
			for _, i := range r.Perm(len(h.groups))[:1+r.IntN(len(h.groups))] {
				h.overrideInPlace(h.groups[i])
			}
		case x < 420 && kind == lossyOverrides:
			h.backups[g] = append(h.backups[g], g.Disk())
		case x < 423 && kind == lossyOverrides:
			h.loseDisks()
		default:
			h.world.Turn()
		}
	}
}

func (h *hub) switching() bool {
	return slices.ContainsFunc(h.shownPlan.Moves, func(s move.Status) bool { return s.Phase == move.Switching })
}

// loseDisks takes one group or several back, mostly by little.
func (h *hub) loseDisks() {
	for range 1 + h.rand.IntN(3) {
		g := h.groups[h.rand.IntN(len(h.groups))]
		if disks := h.backups[g]; len(disks) > 0 {
			h.backups[g] = disks[:max(1, len(disks)-int(h.rand.ExpFloat64()*h.rand.ExpFloat64()*3))]
			h.override(g, h.backups[g][len(h.backups[g])-1])
		}
	}
}

func (h *hub) revive(g *grouptest.Group) {
	g.Stalled = false
	if g.App() == nil {
		g.Restart()
	}
}

// settle ends all faults, and checks what must hold once the hub is at rest.
func (h *hub) settle() *move.Plan {
	h.mail.Drop, h.world.Loss = nil, 0
	for _, g := range h.groups {
		h.revive(g)
	}
	for range 300 {
		for turns := 0; h.world.Turn(); turns++ {
			if turns > 20_000 {
				h.fail("the groups never went quiet")
				return h.shownPlan
			}
		}
		h.world.Skip(200 * time.Millisecond)
	}
	plan := h.plan()
	if plan.Open() {
		h.fail("a move never ended")
	}
	dir := slot.NewDirectory(group.Control, plan.Map)
	for i, g := range h.groups[1:] {
		self := group.Shard(i)
		own, ok := g.Ask(&move.GetMap{}).(*move.GroupMap)
		if !ok || !slices.Equal(own.Map.Slots(self), plan.Map.Slots(self)) {
			h.fail("a slot ended with no owner, or two")
		}
		for _, key := range g.Keys("") {
			if class, at := keyspace.Place([]byte(key), dir); class == keyspace.Owned && dir.Owner(at) != self || strings.HasPrefix(key, keyspace.SetAside) {
				h.fail("a row was left behind")
			}
		}
	}
	h.checkDelivery(dir)
	return plan
}

// checkDelivery sees that every pair can talk now, and that only lost records have cost a letter.
func (h *hub) checkDelivery(dir *slot.Directory) {
	lost := func() (n int) {
		home := func(a actor) *grouptest.Group { return h.groups[(&toy{dir: dir}).home(a)] }
		for from := range conductor + 1 {
			for to := range conductor + 1 {
				n += int(number(home(from).Committed(string(from.key(sentRow, uint64(to))))))
				n -= int(number(home(to).Committed(string(to.key(gotRow, uint64(from))))))
			}
		}
		return n
	}
	before := lost()
	if before != 0 && !h.lossy {
		h.fail("a letter was lost")
	}
	for from := range conductor + 1 {
		h.say(chat{from: from})
		h.say(chat{from, conductor, 2})
	}
	h.world.Advance(5 * time.Second)
	if lost() != before {
		h.fail("mail stayed stuck")
	}
	if h.doubted > 0 && !h.overridden {
		h.fail("a current state was doubted")
	}
}

func sweep(t *testing.T, kind overrides) {
	failures, outcomes := map[string][]uint64{}, map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		h := newHub(seed, 1+int(seed%3))
		h.shake(kind)
		if h.failure == "" {
			for _, s := range h.settle().Moves {
				outcomes[fmt.Sprint(map[bool]string{true: "merge ", false: "split "}[s.Merge], s.Phase, " ", s.Reason)]++
			}
		}
		if h.failure != "" {
			failures[h.failure] = append(failures[h.failure], seed)
		}
	}
	t.Log(outcomes)
	for rule, seeds := range failures {
		t.Errorf("%s: %d seeds, such as %v", rule, len(seeds), seeds[:min(5, len(seeds))])
	}
	require.Greater(t, outcomes["split done "], int(*seeds)/2)
	require.Greater(t, outcomes["merge done "], int(*seeds)/20)
}

func TestMovesUnderCrashesAndABadNetwork(t *testing.T) {
	t.Parallel()
	sweep(t, noOverrides)
}

func TestMovesUnderOverrides(t *testing.T) {
	t.Parallel()
	sweep(t, lossyOverrides)
}

func TestMovesUnderOverridesThatLoseNothing(t *testing.T) {
	t.Parallel()
	sweep(t, losslessOverrides)
}
