package move_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/groupkit/move"
)

// These tests move slots from the first of three shards. A split's target is the next new group, and a merge's the second shard.
const (
	source, neighbour, bystander, fresh group.Index = 1, 2, 3, 4
	moveID                                          = 1
)

var founding = slot.NewDirectory(group.Control, slot.Founding(3))

// leaver is an actor of the source.
var leaver = func() (a actor) {
	for founding.Owner(a.slot(founding)) != source {
		a++
	}
	return a
}()

func split() *move.Request { return &move.Request{ID: moveID, Slots: slot.Only(leaver.slot(founding))} }
func merge() *move.Request {
	return &move.Request{ID: moveID, Slots: founding.Slots(source), To: neighbour}
}

func (h *hub) settled(t *testing.T) *move.Plan {
	t.Helper()
	plan := h.settle()
	require.Empty(t, h.failure)
	return plan
}

// runUntil stops as soon as the control group has stored a phase of the move.
func (h *hub) runUntil(t *testing.T, phase move.Phase) {
	t.Helper()
	for s := h.shownPlan.Find(moveID); s == nil || s.Phase < phase; s = h.shownPlan.Find(moveID) {
		require.True(t, h.world.Turn())
	}
}

// busyTurns lets every actor talk meanwhile, and reports whether the move is still open after them.
func (h *hub) busyTurns(turns int) bool {
	for turn := range turns {
		if turn%8 == 0 {
			h.say(chat{actor(h.rand.IntN(actors + 1)), leaver, h.rand.IntN(4)})
			h.world.Skip(10 * time.Millisecond)
		}
		h.world.Turn()
	}
	s := h.shownPlan.Find(moveID)
	return s == nil || !s.Phase.Over()
}

func TestEachPartyFailsAtEveryTurnOfAMove(t *testing.T) {
	t.Parallel()
	faults := map[string]func(*hub, *grouptest.Group){
		"crashes": func(_ *hub, g *grouptest.Group) { g.CrashMidFlush() },
		"is taken back to it": func(h *hub, g *grouptest.Group) {
			disk := g.Disk()
			h.busyTurns(h.rand.IntN(200))
			h.override(g, disk)
			g.Restart()
		},
	}
	for kind, request := range map[string]func() *move.Request{"split": split, "merge": merge} {
		for name, fault := range faults {
			for _, party := range []group.Index{group.Control, source, map[string]group.Index{"split": fresh, "merge": neighbour}[kind], bystander} {
				t.Run(fmt.Sprintf("%s, group %d %s", kind, party, name), func(t *testing.T) {
					t.Parallel()
					turn := 0
					for open := true; open; turn++ {
						h := newHub(1, 3)
						h.control().Call(request())
						open = h.busyTurns(turn)
						if int(party) < len(h.groups) {
							fault(h, h.groups[party])
							h.busyTurns(100)
						}
						plan := h.settle()
						require.Empty(t, h.failure, "at turn %d", turn)
						require.True(t, h.overridden || plan.Find(moveID).Phase == move.Done, "at turn %d", turn)
					}
					require.Greater(t, turn, 100)
				})
			}
		}
	}
}

func TestBadRequestsAreRefused(t *testing.T) {
	h := newHub(1, 3)
	own := founding.Slots(source)
	for name, r := range map[string]*move.Request{
		"no slots":             {},
		"a backward range":     {Slots: slot.Set{{First: 9, Last: 3}}},
		"ranges out of order":  {Slots: slot.Set{{First: 9, Last: 9}, {First: 3, Last: 3}}},
		"two shards' slots":    {Slots: slot.Set{{First: own[0].Last, Last: own[0].Last + 1}}},
		"a split of all":       {Slots: own},
		"a merge of a part":    {Slots: slot.Only(0), To: neighbour},
		"a merge into itself":  {Slots: own, To: source},
		"a merge into nothing": {Slots: own, To: 99},
	} {
		refusal, ok := h.control().Ask(r).(*op.Error)
		require.True(t, ok && refusal.Code == op.Invalid, name)
	}
	require.Equal(t, op.NotFound, h.control().Ask(&move.Cancel{ID: 7}).(*op.Error).Code)
	require.Empty(t, h.plan().Moves)
}

func TestARepeatedRequestMovesOnce(t *testing.T) {
	h := newHub(1, 3)
	h.control().Call(split())
	h.control().Call(split())
	other := h.control().Call(&move.Request{ID: 2, Slots: slot.Only(0)})
	require.Len(t, h.settled(t).Moves, 1)
	require.Equal(t, op.Busy, other.Answer.(*op.Error).Code)
	require.Equal(t, move.Done, h.control().Ask(split()).(*move.Status).Phase)
	require.Equal(t, op.Rejected, h.control().Ask(&move.Cancel{ID: moveID}).(*op.Error).Code)
}

func TestTheTargetOfACancelledSplitServesTheNext(t *testing.T) {
	h := newHub(1, 3)
	h.control().Call(split())
	h.runUntil(t, move.Copying)
	h.control().Call(&move.Cancel{ID: moveID})
	require.Equal(t, move.Cancelled, h.settled(t).Find(moveID).Phase)
	h.control().Call(&move.Request{ID: 2, Slots: slot.Only(slot.Count - 1)})
	require.Equal(t, fresh, h.settled(t).Map.Owner(slot.Count-1))
}

func TestACallThatWaitsAtTheSourceIsSentOn(t *testing.T) {
	for _, request := range []*move.Request{split(), merge()} {
		h := newHub(1, 3)
		call := h.groups[source].Call(leaver.call())
		to := h.control().Ask(request).(*move.Status).To
		require.Equal(t, to, call.Answer.(*slot.WrongGroup).Map.Owner(leaver.slot(founding)))
	}
}

func TestSlotsAreNotHandedToATargetThatIsDown(t *testing.T) {
	h := newHub(1, 3)
	h.control().Call(split())
	h.runUntil(t, move.Switching)
	h.groups[fresh].Stop()
	for steps := 0; h.shownPlan.Open(); steps++ {
		require.Less(t, steps, 5000, "mirrored writes pile up without end")
		h.groups[source].Submit(chat{leaver, leaver, 2})
		h.world.Run()
		require.Equal(t, source, h.owners[leaver])
	}
	require.Equal(t, "the target does not keep up", h.settled(t).Find(moveID).Reason)
}

func TestAGroupThatIsDownDelaysOnlyItsOwnLetters(t *testing.T) {
	h := newHub(1, 3)
	h.groups[bystander].Stop()
	h.control().Ask(split())
	h.say(chat{conductor, leaver, 2})
	h.say(chat{leaver, conductor, 2})
	h.world.Advance(time.Second)
	require.Equal(t, move.Switching, h.plan().Find(moveID).Phase)
	require.NotNil(t, h.groups[fresh].Committed(string(leaver.key(gotRow, uint64(conductor)))))
	require.NotNil(t, h.control().Committed(string(conductor.key(gotRow, uint64(leaver)))))
	h.settled(t)
}

func TestAnOverriddenShardWaitsOnlyForAGroupThatMayHaveItsSlots(t *testing.T) {
	for silent, serves := range map[group.Index]bool{bystander: true, fresh: false} {
		h := newHub(1, 3)
		before := h.groups[source].Disk()
		h.control().Call(split())
		h.settled(t)
		h.groups[silent].Stop()
		h.override(h.groups[source], before)
		h.groups[source].Restart()
		call := h.groups[source].Call(leaver.call())
		h.world.Advance(time.Minute)
		require.Equal(t, serves, call.Answer != nil)
		require.Equal(t, fresh, h.settled(t).Map.Owner(leaver.slot(founding)))
	}
}

func TestAJumpOfTheClockDoesNotEndASurveysPatience(t *testing.T) {
	h := newHub(1, 3)
	before := h.groups[source].Disk()
	h.control().Call(split())
	h.settled(t)
	h.groups[bystander].Stop()
	h.override(h.groups[source], before)
	h.groups[source].Restart()
	call := h.groups[source].Call(leaver.call())
	h.world.Advance(time.Second)
	h.world.Skip(time.Minute)
	h.world.Advance(time.Second)
	require.Nil(t, call.Answer)
	h.world.Advance(10 * time.Second)
	require.NotNil(t, call.Answer)
}

func TestAGroupThatAllOthersHaveForgottenKeepsItsSlots(t *testing.T) {
	for _, down := range []time.Duration{0, time.Minute} {
		h := newHub(1, 3)
		var before []grouptest.Disk
		for _, g := range h.groups {
			before = append(before, g.Disk())
		}
		h.control().Call(split())
		h.settled(t)
		h.groups[fresh].Stop()
		for i, disk := range before {
			h.override(h.groups[i], disk)
			h.groups[i].Restart()
		}
		h.world.Advance(down)
		require.Equal(t, fresh, h.owners[leaver], "the source has served them again")
		plan := h.settle()
		require.Equal(t, fresh, plan.Map.Owner(leaver.slot(founding)))
		require.Empty(t, h.failure)
	}
}

func TestASourceWaitsForATargetThatOnlyTheControlGroupRemembers(t *testing.T) {
	h := newHub(1, 3)
	before := h.groups[source].Disk()
	h.control().Call(merge())
	for len(move.Serves(committed{h.groups[neighbour]}, neighbour, 3).Intersect(founding.Slots(source))) == 0 {
		require.True(t, h.world.Turn())
	}
	h.groups[neighbour].Stop()
	h.override(h.groups[source], before)
	h.groups[source].Restart()
	h.world.Advance(time.Minute)
	require.Zero(t, h.doubted, "the source has served them again")
	require.Empty(t, h.settled(t).Map.Slots(source))
}

type committed struct{ *grouptest.Group }

func (c committed) Get(key []byte) []byte { return c.Committed(string(key)) }

// This hub looks like one that has never moved a slot, and has lost a shard for good.
func TestASourceWaitsForTheSilentTargetOfAMergeThatNobodyElseRemembers(t *testing.T) {
	for _, disksLost := range []bool{false, true} {
		h, slots := newHub(1, 2), slot.Founding(2).Slots(source)
		control, before := h.control().Disk(), h.groups[source].Disk()
		h.control().Call(&move.Request{ID: moveID, Slots: slots, To: neighbour})
		h.settled(t)
		h.groups[neighbour].Stop()
		h.override(h.control(), control)
		h.override(h.groups[source], before)
		h.control().Restart()
		h.groups[source].Restart()
		h.world.Advance(time.Minute)
		require.NotContains(t, h.owners, source)

		if disksLost {
			h.override(h.groups[neighbour], grouptest.Disk{})
			require.Equal(t, slots, h.settled(t).Map.Slots(source))
		} else {
			h.doubted = 0 // The control group has doubted its own actor.
			require.Empty(t, h.settled(t).Map.Slots(source))
			require.Zero(t, h.doubted)
		}
	}
}

// An override goes on from whichever replica is left, and the source deletes its own rows after the switch.
func TestSlotsAreNotHandedOverUntilEveryReplicaOfTheTargetHasTheirRows(t *testing.T) {
	for to, request := range map[group.Index]*move.Request{fresh: split(), neighbour: merge()} {
		h := newHub(1, 3)
		h.control().Call(request)
		h.runUntil(t, move.Copying)
		target := h.groups[to]
		target.Lagging = true
		for range 2 {
			h.world.Advance(time.Minute)
			require.Equal(t, move.Copying, h.plan().Find(moveID).Phase)
			require.Equal(t, source, h.owners[leaver])
			target.CrashMidFlush()
		}

		slowest := target.Disk()
		target.Lagging = false
		require.Equal(t, move.Done, h.settled(t).Find(moveID).Phase)
		h.override(target, slowest)
		require.Equal(t, to, h.settled(t).Map.Owner(leaver.slot(founding)))
		require.GreaterOrEqual(t, h.doubted, h.owned(to), "an actor that has no rows starts afresh, and is not doubted")
	}
}

// Until the control group has heard from a new group, a member that has lost its disk may found it again.
func TestAGroupIsFoundingUntilEveryMemberHasStoredSomething(t *testing.T) {
	h := newHub(1, 3)
	h.control().Call(split())
	for len(h.groups) <= int(fresh) {
		require.True(t, h.world.Turn())
	}
	h.groups[fresh].Lagging = true
	h.groups[fresh].Crash() // It has taken its first Step already.
	h.world.Advance(5 * time.Second)
	require.True(t, h.plan().Groups[0].Founding)
	h.groups[fresh].Lagging = false
	require.Equal(t, move.Done, h.settled(t).Find(moveID).Phase)
}

// owned counts a group's actors.
func (h *hub) owned(by group.Index) (count int) {
	for _, owner := range h.owners {
		if owner == by {
			count++
		}
	}
	return count
}

// The target hears that the source has let the slots go, and the source is then taken back to before that.
func TestTwoSurveysAtOnceLeaveOneOwner(t *testing.T) {
	h := newHub(1, 3)
	before := h.groups[source].Disk()
	h.control().Call(split())
	h.settled(t)
	h.mail.Drop = func(from, _ group.Index, _ any) bool { return from == bystander } // which keeps both surveys open
	h.override(h.groups[fresh], grouptest.Disk{})
	h.groups[fresh].Restart()
	h.world.Advance(time.Second)
	h.override(h.groups[source], before)
	h.groups[source].Restart()
	h.world.Advance(time.Second)
	h.mail.Drop = func(from, to group.Index, _ any) bool { return from == bystander && to == source }
	h.world.Advance(time.Second)
	require.Empty(t, h.groups[fresh].Ask(&move.GetMap{}).(*move.GroupMap).Map.Slots(fresh), "it has told the source that it has none")
	require.Equal(t, source, h.settled(t).Map.Owner(leaver.slot(founding)))
}

func TestASplitDoesNotEndTheDoubtOfAnOverride(t *testing.T) {
	h := newHub(1, 3)
	h.override(h.groups[source], h.groups[source].Disk())
	h.groups[source].Restart()
	h.world.Advance(time.Minute)
	h.doubted = 0
	h.control().Call(split())
	h.world.Advance(time.Minute)
	require.Equal(t, fresh, h.owners[leaver])
	require.Equal(t, h.owned(fresh), h.doubted, "the target doubts each actor that it loads")
	h.settled(t)
}
