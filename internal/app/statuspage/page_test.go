package statuspage

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/node"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/cluster/replica/balance"
	"harborlane.example/spliced/internal/contract/meter"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/forwards"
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
	require.NoError(t, parts.ExecuteTemplate(&html, "body.html", fullView("<img src=x>")))
	require.NotContains(t, html.String(), "<img")
	require.Contains(t, html.String(), "left out: &lt;img src=x&gt;")
	require.Contains(t, html.String(), `<li class="now">abandoned`)
}

func TestASettlementShowsWhileAShardIsAway(t *testing.T) {
	v := fullView("")
	v.Traffic = nil
	var html strings.Builder
	require.NoError(t, parts.ExecuteTemplate(&html, "body.html", v))
	require.Contains(t, html.String(), "Settlement 1")
	require.NotContains(t, html.String(), "Forwarded payments")
}

func TestThePageSaysWhichMachineIsSlowAndWhy(t *testing.T) {
	v := fullView("")
	v.Cluster.Machines = []node.Machine{{Number: 2, Reachable: true, Speed: balance.Verdict{Slow: balance.Disk, Handicap: 100, Why: "its disk flushes in 1s"}}}
	var html strings.Builder
	require.NoError(t, parts.ExecuteTemplate(&html, "body.html", v))
	require.Contains(t, html.String(), "slow disk")
	require.Contains(t, html.String(), "Machine 2 is given fewer leads: its disk flushes in 1s.")
}

func TestASearchShowsItsGapsAndKeepsTextAsText(t *testing.T) {
	const text = "<img src=x>"
	r := &result{
		Peer: &ln.NodeID{2}, Problems: []string{text}, Channels: []op.Channel{{Alarm: text, CloseReason: text, PeerSplice: &op.PeerSplice{Amount: -50_000}}},
		Requests: []op.Splice{{Reason: text}}, Resizes: []op.Resized{{Capacity: 950_000}},
		Forwards: &node.ForwardPage{
			Entries: []forwards.Entry{{Forward: forwards.Forward{Amount: 1_234_500, Cause: op.Busy, Detail: text}}},
			Gaps:    forwards.Spans{{After: 1e18, Through: 2e18}}, Unanswered: []int{2},
		},
	}
	var html strings.Builder
	require.NoError(t, parts.ExecuteTemplate(&html, "search.html", r))
	require.NotContains(t, html.String(), "<img")
	for _, want := range []string{
		"failed: &lt;img src=x&gt; (busy)", ">1,234.5<", "950,000", "splice -50,000 sat", "Incomplete: payments that ended from 2001-09-09", "Machine 2 did not answer",
	} {
		require.Contains(t, html.String(), want)
	}
}

func TestAlarmsAreShown(t *testing.T) {
	census := &node.Census{Census: op.NewCensus(1), Wallet: &op.Wallet{FreeCoins: 1}, Recovery: &op.Recovery{}}
	show := func(alarmed ...op.Channel) string {
		var html strings.Builder
		require.NoError(t, parts.ExecuteTemplate(&html, "funds.html", &funds{Census: census, AlarmedChannels: alarmed, Hours: make([]op.Forwards, chartedHours)}))
		return html.String()
	}
	require.Contains(t, show(), "None.")
	census.WantedReserve, census.Recovery.Halted, census.Alarmed = 80_000, true, 1
	html := show(op.Channel{Alarm: "<img src=x>"})
	for _, want := range []string{"stale backup", "only 0 sat of the 80,000", "Channels with an alarm: 1", "&lt;img src=x&gt;"} {
		require.Contains(t, html, want)
	}
	require.NotContains(t, html, "None.")
}

func BenchmarkBodyOf300Members(b *testing.B) {
	v := fullView("")
	for b.Loop() {
		require.NoError(b, parts.ExecuteTemplate(io.Discard, "body.html", v))
	}
}
