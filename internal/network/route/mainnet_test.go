package route

import (
	"bytes"
	"compress/gzip"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

// mainnet is the real graph. Its nodes are numbered from the best connected on.
type mainnet struct {
	*Graph
	capacity []ln.Msat // by channel
	// channels counts each node's usable incoming ones, and inbound sums their capacities.
	channels map[int]int
	inbound  map[int]ln.Msat
}

const mainnetNodes = 17_324

var largestPeers, modestPeers = []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, []int{100, 200, 300, 400}

// loadMainnet gives us 1 BTC of room to each peer.
func loadMainnet(t testing.TB, peers []int) *mainnet {
	unzipped, err := gzip.NewReader(bytes.NewReader(sharedtest.Read(t, "vectors/network/graph/mainnet-2026-02-03.csv.gz")))
	require.NoError(t, err)
	rows, err := csv.NewReader(unzipped).ReadAll()
	require.NoError(t, err)
	m := &mainnet{Graph: NewGraph(nodeID(us)), channels: map[int]int{}, inbound: map[int]ln.Msat{}}
	for id, row := range rows[1:] {
		var v [15]int
		for i := range v {
			v[i], err = strconv.Atoi(row[i])
			require.NoError(t, err)
		}
		m.capacity = append(m.capacity, ln.Sat(v[2]).Msat())
		for end := range 2 {
			if terms := v[3+6*end:]; terms[0] == 1 {
				m.Set(Direction{
					Channel: ln.ShortID(id), From: nodeID(v[end]), To: nodeID(v[1-end]), Capacity: ln.Sat(v[2]), MinHTLC: ln.Msat(terms[1]),
					MaxHTLC: ln.Msat(terms[2]), Policy: ln.Policy{BaseFee: ln.Msat(terms[3]), FeePPM: uint32(terms[4]), ExpiryDelta: uint16(terms[5])},
				})
				m.channels[v[1-end]]++
				m.inbound[v[1-end]] += m.capacity[id]
			}
		}
	}
	for _, peer := range peers {
		m.SetRoom(nodeID(peer), 1e11)
	}
	return m
}

// payees draws among the nodes that have three channels, and room for four times the amount.
func (m *mainnet) payees(amount ln.Msat, count int) (payees []int) {
	for random := rand.New(rand.NewPCG(1, uint64(amount))); len(payees) < count; {
		if n := random.IntN(mainnetNodes); n >= len(largestPeers) && m.channels[n] >= 3 && m.inbound[n] >= 4*amount {
			payees = append(payees, n)
		}
	}
	return payees
}

var mainnetAmounts = []ln.Sat{1000, 50_000, 1_000_000}

// BenchmarkMainnet is the measurement in docs/network.md.
func BenchmarkMainnet(b *testing.B) {
	b.Run("largest", func(b *testing.B) { benchmarkSearches(b, loadMainnet(b, largestPeers)) })
	b.Run("modest", func(b *testing.B) { benchmarkSearches(b, loadMainnet(b, modestPeers)) })
}

func benchmarkSearches(b *testing.B, m *mainnet) {
	for _, parts := range []int{1, MaxParts} {
		for _, amount := range mainnetAmounts {
			b.Run(fmt.Sprintf("parts=%d/sat=%d", parts, amount), func(b *testing.B) {
				var took []time.Duration
				payees, found := m.payees(amount.Msat(), 300), 0
				for b.Loop() {
					q, began := to(payees[len(took)%len(payees)], amount.Msat()), time.Now()
					q.MaxParts = parts
					paths, _ := m.Find(q, now)
					took, found = append(took, time.Since(began)), found+min(1, len(paths))
				}
				slices.Sort(took)
				b.ReportMetric(float64(took[len(took)*99/100]), "p99-ns")
				b.ReportMetric(100*float64(found)/float64(len(took)), "%found")
			})
		}
	}
}

// balances invents what the channels hold: most are lopsided, and 3% are dead.
type balances struct {
	*mainnet
	moved map[[2]any]ln.Msat
}

// try returns how a part would end.
func (b *balances) try(payee ln.NodeID, p Path) Result {
	r := Result{Payee: payee, Path: p, Kind: Arrived}
	for l := range p.legs(payee) {
		if l.hop == OwnHop {
			continue
		}
		random := rand.New(rand.NewPCG(7, uint64(l.channel)))
		dead, share := random.Float64() < 0.03, random.Float64()
		share = share * share / (share*share + (1-share)*(1-share))
		if bytes.Compare(l.from[:], l.to[:]) > 0 {
			share = 1 - share
		}
		if dead {
			r.Hop, r.Kind = l.hop, ChannelDown
		} else if l.amount+b.moved[[2]any{l.channel, l.from}] > ln.Msat(share*float64(b.capacity[l.channel])) {
			r.Hop, r.Kind = l.hop, NoLiquidity
		}
	}
	return r
}

// pay sends parts until the payment is whole, or 32 have been tried. With learn, the graph is told how each ends.
func (b *balances) pay(q *Query, at time.Time, learn bool) (paid bool, tries int) {
	clear(b.moved)
	for q.MaxParts = MaxParts; q.Amount > 0 && tries < 32; {
		paths, err := b.Find(q, at)
		if err != nil {
			break
		}
		for _, p := range paths {
			tries++
			r := b.try(q.Payee, p)
			if learn {
				b.Learn(at, r)
			}
			if r.Kind != Arrived {
				q.Failed = append(q.Failed, r)
				continue
			}
			q.InFlight, q.Amount, q.FeeLimit, q.MaxParts = append(q.InFlight, p), q.Amount-p.Amount, q.FeeLimit-p.Fee(), q.MaxParts-1
			for l := range p.legs(q.Payee) {
				b.moved[[2]any{l.channel, l.from}] += l.amount
			}
		}
	}
	return q.Amount == 0, tries
}

func TestPaymentsOverTheRealGraphSucceedAndLearningSavesTries(t *testing.T) {
	const payments = 300
	b := &balances{loadMainnet(t, largestPeers), map[[2]any]ln.Msat{}}
	allTries := map[bool]int{}
	for _, learn := range []bool{false, true} {
		for i, amount := range mainnetAmounts {
			succeeded, tries, fees, at := 0, 0, ln.Msat(0), now.Add(time.Duration(i)*24*time.Hour)
			for _, payee := range b.payees(amount.Msat(), payments) {
				q := to(payee, amount.Msat())
				limit := q.FeeLimit
				paid, took := b.pay(q, at, learn)
				tries, at = tries+took, at.Add(time.Second)
				if paid {
					succeeded, fees = succeeded+1, fees+limit-q.FeeLimit
				}
			}
			t.Logf("learning %v, %d sat: %.1f%% paid, %.2f tries, %d ppm",
				learn, amount, 100*float64(succeeded)/payments, float64(tries)/payments, fees*1e6/amount.Msat()/ln.Msat(succeeded))
			require.Greater(t, succeeded, payments*9/10)
			allTries[learn] += tries
		}
	}
	require.Less(t, allTries[true], allTries[false])
}
