package statuspage

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/ln"
	"harborlane.example/spliced/internal/meter"
	"harborlane.example/spliced/internal/op"
)

func fullView(reason string) *view {
	s := op.Settlement{ID: 1, Status: op.SettlementAbandoned, Reason: reason, Released: make([]op.SettlementTx, 3)}
	traffic := &meter.Reading{Pauses: map[ln.ShortID]meter.Pauses{}}
	for i := range ln.ShortID(300) {
		s.Members = append(s.Members, op.Member{Channel: i, LeftOut: reason})
		traffic.Pauses[i] = meter.Pauses{Count: 3, Longest: time.Second}
	}
	return &view{Problem: reason, Traffic: traffic, Settlements: &op.Settlements{Settlements: []op.Settlement{s}}, Chosen: &s}
}

func TestAPeersTextStaysText(t *testing.T) {
	var html strings.Builder
	require.NoError(t, body.Execute(&html, fullView("<img src=x>")))
	require.NotContains(t, html.String(), "<img")
	require.Contains(t, html.String(), "left out: &lt;img src=x&gt;")
	require.Contains(t, html.String(), `<li class="now">abandoned`)
}

func TestASettlementShowsWhileAShardIsAway(t *testing.T) {
	v := fullView("")
	v.Traffic = nil
	var html strings.Builder
	require.NoError(t, body.Execute(&html, v))
	require.Contains(t, html.String(), "Settlement 1")
	require.NotContains(t, html.String(), "Forwarded payments")
}

func TestThePageSaysWhichMachineIsSlowAndWhy(t *testing.T) {
	v := fullView("")
	v.Cluster.Machines = []node.Machine{{Number: 2, Reachable: true, Speed: balance.Verdict{Slow: balance.Disk, Handicap: 100, Why: "its disk flushes in 1s"}}}
	var html strings.Builder
	require.NoError(t, body.Execute(&html, v))
	require.Contains(t, html.String(), "slow disk")
	require.Contains(t, html.String(), "Machine 2 is given fewer leads: its disk flushes in 1s.")
}

func BenchmarkBodyOf300Members(b *testing.B) {
	v := fullView("")
	for b.Loop() {
		require.NoError(b, body.Execute(io.Discard, v))
	}
}
