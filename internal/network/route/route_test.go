package route

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

var now = time.Unix(1_800_000_000, 0)

// us is the number of our own node.
const us = -1

func nodeID(number int) (id ln.NodeID) {
	id[0] = 2
	binary.BigEndian.PutUint32(id[1:], uint32(number))
	return id
}

func fee(ppm uint32) ln.Policy { return ln.Policy{FeePPM: ppm, ExpiryDelta: 40} }

// link adds a channel of a million sat, whose id is the two nodes' numbers side by side.
func link(g *Graph, a, b int, policy ln.Policy) {
	g.AddChannel(ln.ShortID(10*a+b), nodeID(a), nodeID(b), 1_000_000, policy, policy)
}

// diamond leads from our peer 1 to node 4, cheaply through 2 and dearly through 3.
func diamond() *Graph {
	g := NewGraph(nodeID(us))
	g.SetRoom(nodeID(1), 5e9)
	link(g, 1, 2, fee(10))
	link(g, 2, 4, fee(10))
	link(g, 1, 3, fee(500))
	link(g, 3, 4, fee(500))
	return g
}

func to(payee int, amount ln.Msat) *Query {
	return &Query{Payee: nodeID(payee), Amount: amount, FeeLimit: 4000 + amount/250, MaxDelta: 1000}
}

// channels returns those of the one path that is found, or nil.
func channels(g *Graph, q *Query, at time.Time) (ids []ln.ShortID) {
	paths, _ := g.Find(q, at)
	for _, path := range paths {
		for _, hop := range path.Hops {
			ids = append(ids, hop.Channel)
		}
	}
	return ids
}

var cheapWay, dearWay = []ln.ShortID{12, 24}, []ln.ShortID{13, 34}

func failure(t *testing.T, g *Graph, q *Query, hop int, kind Kind) Result {
	paths, err := g.Find(q, now)
	require.NoError(t, err)
	return Result{Payee: q.Payee, Path: paths[0], Hop: hop, Kind: kind}
}

func TestAPaymentNeverRepeatsAFailure(t *testing.T) {
	for _, kind := range []Kind{NoLiquidity, ChannelDown, NodeDown, NewPolicy, Unreadable} {
		g, q := diamond(), to(4, 100e6)
		for _, want := range [][]ln.ShortID{dearWay, nil} {
			q.Failed = append(q.Failed, failure(t, g, q, 1, kind))
			require.Equal(t, want, channels(g, q, now), "kind %d", kind)
		}
		require.Equal(t, cheapWay, channels(g, to(4, 100e6), now), "the shared graph is as it was")
	}
}

func TestAFailureOfOurOwnChannelMovesToAnotherPeer(t *testing.T) {
	g, q := diamond(), to(4, 100e6)
	g.SetRoom(nodeID(2), 5e9)
	require.Equal(t, []ln.ShortID{24}, channels(g, q, now))
	q.Failed = append(q.Failed, failure(t, g, q, OwnHop, NoLiquidity))
	require.Equal(t, cheapWay, channels(g, q, now))
}

func TestANewPolicyServesOnlyItsPayment(t *testing.T) {
	g, q := diamond(), to(4, 100e6)
	r := failure(t, g, q, 1, NewPolicy)
	r.Policy = new(fee(20))
	g.Learn(now, r)
	require.Equal(t, fee(10), failure(t, g, q, 0, Paid).Path.Hops[1].Policy)
	q.Failed = []Result{r}
	require.Equal(t, fee(20), failure(t, g, q, 0, Paid).Path.Hops[1].Policy)
}

func TestOtherPaymentsAvoidAFailureUntilItIsForgotten(t *testing.T) {
	for _, kind := range []Kind{NoLiquidity, ChannelDown, NodeDown} {
		g, q := diamond(), to(4, 100e6)
		g.Learn(now, failure(t, g, q, 1, kind))
		link(g, 2, 4, fee(11))
		require.Equal(t, dearWay, channels(g, q, now.Add(time.Minute)), "kind %d", kind)
		require.Equal(t, kind == NoLiquidity, slices.Equal(cheapWay, channels(g, to(4, 5e6), now)), "a smaller payment may fit")
		require.Equal(t, cheapWay, channels(g, q, now.Add(5*time.Hour)))

		g.Remove(34, nodeID(3), nodeID(4))
		require.Equal(t, cheapWay, channels(g, q, now), "the only route is tried regardless")
	}
}

func TestPaymentsUseUpAChannel(t *testing.T) {
	g, q := diamond(), to(4, 300e6)
	paid := failure(t, g, q, 0, Paid)
	g.Learn(now, paid, paid, paid)
	require.Equal(t, dearWay, channels(g, q, now))
	paid.Kind = Arrived
	g.Learn(now, paid)
	require.Equal(t, cheapWay, channels(g, q, now), "it has been refilled")
}

func TestHintsReachAPrivatePayeeAndLeaveNothingBehind(t *testing.T) {
	g, q := diamond(), to(9, 100e6)
	q.Hints = [][]ln.Hop{
		{{Node: nodeID(4), Channel: 48, Policy: fee(1)}, {Node: nodeID(8), Channel: 89, Policy: fee(1)}},
		{{Node: nodeID(1), Channel: 1, Policy: ln.Policy{BaseFee: -1e9}}},
		{{Node: nodeID(1), Channel: 2, Policy: ln.Policy{BaseFee: 1 << 32}}},
		{{Node: nodeID(us), Channel: 3}},
		{{Node: nodeID(1), Channel: 4}, {Node: nodeID(us), Channel: 5}},
		{{Node: nodeID(9), Channel: 6}},
	}
	require.Equal(t, []ln.ShortID{12, 24, 48, 89}, channels(g, q, now))
	g.Learn(now, failure(t, g, q, 0, Paid))
	require.Nil(t, channels(g, to(9, 100e6), now))
	require.Len(t, g.index, 5)
}

func TestAFeeThatOverflowsIsNoBargain(t *testing.T) {
	g, q := diamond(), to(9, 2e18)
	g.SetRoom(nodeID(1), ln.MaxMoney.Msat())
	for ppm := uint32(math.MaxUint32); ppm > 1<<31; ppm -= 9_999_991 {
		q.Hints = [][]ln.Hop{{{Node: nodeID(1), Channel: 19, Policy: fee(ppm)}}}
		require.Nil(t, channels(g, q, now))
	}
}

func TestATightLimitGetsThePathThatFitsIt(t *testing.T) {
	// Behind node 4 the search must choose before it knows what the first hops will add.
	g := diamond()
	link(g, 4, 5, ln.Policy{FeePPM: 1000, ExpiryDelta: 300})
	g.AddChannel(46, nodeID(4), nodeID(5), 110_000, ln.Policy{ExpiryDelta: 300}, fee(0))
	g.AddChannel(47, nodeID(4), nodeID(5), 1_000_000, fee(2000), fee(0))
	q := to(5, 100e6)
	require.Contains(t, channels(g, q, now), ln.ShortID(45))
	q.MaxDelta = 350
	require.Contains(t, channels(g, q, now), ln.ShortID(47))
	q.MaxDelta, q.FeeLimit = 1000, 101_000
	require.Contains(t, channels(g, q, now), ln.ShortID(46))
}

func TestABarredNodeIsPaidButNotRoutedThrough(t *testing.T) {
	g := diamond()
	g.Bar(nodeID(2), true)
	require.Equal(t, dearWay, channels(g, to(4, 1e6), now))
	require.Equal(t, []ln.ShortID{12}, channels(g, to(2, 1e6), now))
}

func TestAPaymentLargerThanAnyChannelIsSplit(t *testing.T) {
	g, q := diamond(), to(4, 1400e6)
	g.SetRoom(nodeID(1), 800e6, 400e6, 400e6)
	require.Nil(t, channels(g, q, now))
	q.MaxParts = 16
	paths, err := g.Find(q, now)
	require.NoError(t, err)
	require.Greater(t, len(paths), 2)

	q = to(4, 600e6)
	q.InFlight = []Path{failure(t, g, q, 0, Paid).Path}
	require.Equal(t, dearWay, channels(g, q, now))
}

func TestRemovingEveryChannelEmptiesTheGraph(t *testing.T) {
	g := diamond()
	for _, id := range []int{12, 24, 13, 34} {
		g.Remove(ln.ShortID(id), nodeID(id/10), nodeID(id%10))
		g.Remove(ln.ShortID(id), nodeID(id%10), nodeID(id/10))
	}
	g.SetRoom(nodeID(1))
	require.Len(t, g.index, 2, "we and our peer")
	link(g, 7, 8, fee(1))
	require.Len(t, g.nodes, 5, "places are reused")
}

func TestEveryAnswerKeepsEveryLimit(t *testing.T) {
	random, answered, split := rand.New(rand.NewPCG(1, 2)), 0, 0
	for range 2000 {
		nodes := 3 + random.IntN(25)
		g, directions, room := NewGraph(nodeID(us)), map[ln.ShortID]Direction{}, map[ln.NodeID]ln.Msat{}
		for id := range ln.ShortID(4 * nodes) {
			d := Direction{
				Channel: id, From: nodeID(random.IntN(nodes)), To: nodeID(random.IntN(nodes)), Capacity: ln.Sat(random.IntN(300_000)),
				Policy:  ln.Policy{BaseFee: ln.Msat(random.IntN(2000)), FeePPM: random.Uint32N(3000), ExpiryDelta: uint16(random.IntN(200))},
				MinHTLC: ln.Msat(random.IntN(20e6)), MaxHTLC: ln.Msat(random.IntN(300e6)),
			}
			directions[id] = d
			g.Set(d)
		}
		for peer := range 3 {
			room[nodeID(peer)] = ln.Msat(random.IntN(200e6))
			g.SetRoom(nodeID(peer), room[nodeID(peer)])
		}
		q := &Query{
			Payee: nodeID(random.IntN(nodes)), Amount: ln.Msat(1 + random.IntN(200e6)), FeeLimit: ln.Msat(random.IntN(1e6)),
			MaxDelta: random.Uint32N(800), MaxParts: 1 + random.IntN(16),
		}
		paths, err := g.Find(q, now)
		if err != nil {
			continue
		}
		answered, split = answered+1, split+min(1, len(paths)-1)
		var delivered, fees ln.Msat
		used := map[ln.ShortID]ln.Msat{}
		for _, path := range paths {
			at, amount := q.Payee, path.Amount
			for _, hop := range slices.Backward(path.Hops) {
				d := directions[hop.Channel]
				used[hop.Channel] += amount
				require.Equal(t, []any{d.From, d.To, d.Policy}, []any{hop.Node, at, hop.Policy})
				require.True(t, d.MinHTLC <= amount && amount <= d.MaxHTLC && used[hop.Channel] <= d.Capacity.Msat())
				at, amount = hop.Node, amount+d.Policy.Fee(amount)
			}
			room[at] -= amount
			require.True(t, room[at] >= 0 && path.Delta() <= q.MaxDelta && len(path.Hops) < MaxHops)
			require.True(t, len(paths) == 1 || path.Amount >= MinPart)
			delivered, fees = delivered+path.Amount, fees+amount-path.Amount
		}
		require.Equal(t, q.Amount, delivered)
		require.True(t, fees <= q.FeeLimit && len(paths) <= q.MaxParts)
	}
	require.Greater(t, answered, 500)
	require.Greater(t, split, 100)
}

func TestTheFeeOfASplitIsEnoughAsItsLimit(t *testing.T) {
	g := NewGraph(nodeID(us))
	g.SetRoom(nodeID(1), 45e7, 45e7, 45e7)
	policy := ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 40}
	g.AddChannel(12, nodeID(1), nodeID(2), 100_000_000, policy, policy)
	q := &Query{Payee: nodeID(2), Amount: 1e9, FeeLimit: 1e7, MaxDelta: 1000, MaxParts: MaxParts}
	paths, err := g.Find(q, now)
	require.NoError(t, err)
	q.FeeLimit = 0
	for _, path := range paths {
		q.FeeLimit += path.Fee()
	}
	_, err = g.Find(q, now)
	require.NoError(t, err)
}

func TestAFeeLimitThatNoHalvesFitIsMetByEmptyingOurChannel(t *testing.T) {
	g := NewGraph(nodeID(us))
	g.SetRoom(nodeID(1), 93e6)
	g.SetRoom(nodeID(2), 5e9)
	link(g, 2, 1, fee(100))
	paths, err := g.Find(&Query{Payee: nodeID(1), Amount: 162e6, FeeLimit: 6900, MaxDelta: 1000, MaxParts: MaxParts}, now)
	require.NoError(t, err)
	require.Len(t, paths, 2)
	require.Equal(t, []ln.Msat{93e6, 69e6}, []ln.Msat{paths[0].Amount, paths[1].Amount})
}
