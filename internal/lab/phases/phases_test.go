package phases

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/network/peer"
)

const ms = time.Millisecond

// actor is a tapped shard that says what it is told to. A Step takes 2 ms, and its gate 3 more.
type actor struct {
	group.Env
	index        group.Index
	tapped       group.App
	inner        group.Env
	says         []lnwire.Message
	afterTheGate []func()
}

func newActor(r *Recorder, index group.Index, oneWay time.Duration) *actor {
	a := &actor{index: index}
	a.tapped = r.Tap(oneWay, nil)(func(env group.Env) group.App { a.inner = env; return a })(a)
	return a
}

func (a *actor) Self() group.Index { return a.index }
func (a *actor) After(do func())   { a.afterTheGate = append(a.afterTheGate, do) }
func (a *actor) Emit(any, func())  {}
func (a *actor) Stop()             {}

func (a *actor) Step([]any) time.Time {
	time.Sleep(2 * ms)
	a.inner.Emit(&a.says, nil)
	return time.Time{}
}

// step waits, takes a Step, and returns what it said as the other end's event.
func (a *actor) step(wait time.Duration, event any, says ...lnwire.Message) any {
	time.Sleep(wait)
	a.says = says
	a.tapped.Step([]any{event})
	time.Sleep(3 * ms)
	for _, do := range a.afterTheGate {
		do()
	}
	a.afterTheGate = nil
	return &peer.Received{Messages: says}
}

// play makes one payment, from a payer 30 ms away over machines 0 and 1 to a payee 10 ms away.
func play(hash ln.Hash, payeeIsReady, noticed bool) []Table {
	atHub, atPeers := []*Recorder{{}, {}}, new(Recorder)
	payer, in, out, payee := newActor(atPeers, 1, 30*ms), newActor(atHub[0], 1, 0), newActor(atHub[1], 2, 0), newActor(atPeers, 1, 10*ms)
	first, second, n := lnwire.On{ID: ln.ChannelID{1}}, lnwire.On{ID: ln.ChannelID{1, 31: 1}}, byte(0)
	adds := func(on lnwire.On) lnwire.Message { return &lnwire.UpdateAddHTLC{On: on, HTLC: 7, Hash: hash} }
	fulfils := func(on lnwire.On) lnwire.Message { return &lnwire.UpdateFulfillHTLC{On: on, HTLC: 7} }
	signs := func(on lnwire.On) lnwire.Message {
		n++
		return &lnwire.CommitmentSigned{On: on, Signature: [64]byte{n}}
	}
	revokes := func(on lnwire.On) lnwire.Message { n++; return &lnwire.RevokeAndAck{On: on, Secret: [32]byte{n}} }

	if payeeIsReady {
		atPeers.Awaited(hash)
	}
	due := time.Now()
	e := payer.step(100*ms, nil, adds(first), signs(first))
	e = in.step((30+7)*ms, e, revokes(first), signs(first))
	e = payer.step((30+1)*ms, e, revokes(first))
	in.step((30+7)*ms, e)
	out.step(ms, &group.Message{From: 9})
	atHub[1].gauges = []gauge{{At: now(), Collecting: true}}
	out.step(14*ms, &group.Message{From: 1})
	e = out.step(45*ms, nil, adds(second), signs(second))
	e = payee.step((10+1)*ms, e, revokes(second), signs(second))
	e = out.step((10+7)*ms, e, revokes(second))
	e = payee.step((10+1)*ms, e, fulfils(second))
	out.step((10+7)*ms, e)
	e = in.step(20*ms, &group.Message{From: 2}, fulfils(first))
	if noticed { // It left as that Step ended, 3 ms before the gate opened.
		payer.step((30+1-3)*ms, &peer.Received{Messages: []lnwire.Message{&lnwire.PreimageNotice{On: first, HTLC: 7}}})
		atPeers.Paid(hash, due)
		payer.step(0, e)
	} else {
		payer.step((30+1)*ms, e)
		atPeers.Paid(hash, due)
	}
	always := Period{"Peak", func(Instant) bool { return true }}
	return Tabulate([]Trace{atHub[0].Trace(), atHub[1].Trace()}, []Trace{atPeers.Trace()}, 4, []Period{always})
}

func TestEveryMomentOfAPaymentGoesToItsPhase(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tables := play(ln.Hash{sampleOf}, true, false)
		require.Len(t, tables, 1)
		require.Equal(t, Means{
			Phases: map[Phase]float64{Network: 160, Offering: 100, Turn: 28, Mail: 40, Computing: 12, Gate: 18, Round: 50, PeersTurn: 4, PeersStep: 25},
			All:    437, OnMachine: []float64{49, 99}, Collection: 1,
		}, tables[0].Typical)
		var text strings.Builder
		Print(&text, tables)
		require.Contains(t, text.String(), "| Mail between shards, waiting likewise | 40 | 40 |\n")
	})
}

func TestANoticeSparesAPaymentItsLastGate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		got := play(ln.Hash{sampleOf}, true, true)[0].Typical
		require.Equal(t, []float64{434, 15, 160, 12}, []float64{got.All, got.Phases[Gate], got.Phases[Network], got.Phases[Computing]})
	})
}

func TestOnlySampledPaymentsToAReadyPayeeAreFollowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Empty(t, play(ln.Hash{sampleOf + 1}, true, false))
		require.Empty(t, play(ln.Hash{sampleOf}, false, false))
	})
}

func TestAChannelIsNotedOnlyWhileItHasASampledHTLC(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := new(Recorder)
		a, signs := newActor(r, 1, ms), new(lnwire.CommitmentSigned)
		a.step(0, nil, signs, &lnwire.UpdateAddHTLC{}, signs, &lnwire.UpdateFailHTLC{}, signs)
		a.step(0, &peer.Received{Messages: []lnwire.Message{&lnwire.UpdateFailHTLC{}}}, signs)
		require.Len(t, r.Trace().Logs[0].Notes, 3, "its own failure is of the other direction's HTLC")
	})
}

func TestAMachinesSharesCoverOnlyThePeriod(t *testing.T) {
	const s = Instant(time.Second)
	p := process{Trace: &Trace{Gauges: []gauge{
		{At: s, Computing: time.Hour},
		{At: 2 * s, Computing: time.Hour + time.Second, Kernel: 500 * ms, Checkpointing: true, Collections: 1, Cores: coreTimes{All: 4, Idle: 1, Withheld: 2}},
		{At: 3 * s, Computing: 2 * time.Hour},
	}}}
	require.Equal(t, Machine{Computing: 0.5, Kernel: 0.25, Idle: 0.25, Withheld: 0.5, Checkpointing: 1, Collections: 1},
		p.during(Period{Has: func(at Instant) bool { return at < 3*s }}, 2))
}
