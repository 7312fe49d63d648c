package main

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// get fetches a path from a hub machine's API port.
func get(m *clitest.Machine, path, token string) (status int, body string) {
	base, _, _ := strings.Cut(m.Text("page"), "/#")
	request, err := http.NewRequestWithContext(m.Context(), http.MethodGet, base+path, nil)
	require.NoError(m, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(m, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(m, err)
	return response.StatusCode, string(text)
}

// metric adds a series up over machines.
func metric(series string, machines ...*clitest.Machine) (sum float64) {
	for _, m := range machines {
		_, text := get(m, "/metrics", m.Text("token", "read-only"))
		found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(text)
		require.NotNil(m, found, "%s is not in:\n%s", series, text)
		value, err := strconv.ParseFloat(found[1], 64)
		require.NoError(m, err)
		sum += value
	}
	return sum
}

// browse returns the document as Chromium has it once the page's script has run.
func browse(t *testing.T, url string) string {
	ctx, cancel := context.WithTimeout(t.Context(), clitest.Patience)
	defer cancel()
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--user-data-dir=" + t.TempDir(), "--virtual-time-budget=500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not start as root without it.
	}
	dom, err := exec.CommandContext(ctx, "chromium", args...).Output()
	require.NoError(t, err)
	return string(dom)
}

func TestMetricsProbesAndPage(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "4", "--listen", clitest.FreeAddrs(3), "--settle-every", "never")
	alice, bob := w.InitNode("alice", 1)[0], w.InitNode("bob", 1)[0]
	clitest.Start(hub[0], hub[1], hub[2], alice, bob)
	hub[0].Fund(10_000_000, 10_000_000)
	w.Mine(3, hub[0])
	for _, p := range []*clitest.Machine{alice, bob} {
		p.Text("connect", hub[0].ID+"@"+clitest.Answer[pb.GetInfoResponse](hub[0], "info").Addresses[0])
	}
	hub[0].Text("open", alice.ID, "0.01btc", bob.ID, "0.01btc", "--push", "400000sat")
	w.Until("the funding is broadcast", func() bool { return len(w.Mempool()) > 0 })
	w.Mine(3, hub[0], alice, bob)
	channel := func(p *clitest.Machine) *pb.Channel {
		return clitest.Answer[pb.ListChannelsResponse](p, "channels").Channels[0]
	}
	w.Until("the channels are open", func() bool { return clitest.AtRest(channel(alice)) && clitest.AtRest(channel(bob)) })

	alice.Text("splice", "out", channel(alice).Alias, "50000sat")
	w.Until("the hub has the request", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](hub[0], "settlement", "list").Waiting == 1
	})
	hub[1].Text("settlement", "run")
	txid := alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	w.Broadcast(txid)
	bill := func() *pb.Invoice {
		return clitest.Answer[pb.CreateInvoiceResponse](bob, "invoice", "create", "1000sat").Invoice
	}
	for range 3 {
		alice.Text("pay", bill().Text)
	}
	cancelled := bill()
	bob.Text("invoice", "cancel", cancelled.PaymentHash)
	alice.Refusal("pay", cancelled.Text)

	readOnly := hub[0].Text("token", "read-only")
	t.Run("browser", func(t *testing.T) {
		if _, err := exec.LookPath("chromium"); err != nil {
			t.Skip("it needs chromium")
		}
		link := hub[2].Text("page")
		// The page shows whole seconds.
		time.Sleep(time.Second)
		dom := browse(t, link)
		for _, want := range []string{"Settlement 1", `<li class="now">broadcast`, txid, alice.ID, `<td class="good">up`, "<form hidden",
			`<dd id="settled">3<`, `<dd id="failed">1<`, `<dd id="p99">≤ `, `<td class="n pauses">1<`} {
			require.Contains(t, dom, want)
		}
		require.NotContains(t, dom, readOnly)
		require.Contains(t, browse(t, link+"x"), "The node refused that token.")
	})

	for series, want := range map[string]float64{
		`spliced_forwards_total{outcome="settled"}`: 3, `spliced_forwards_total{outcome="failed"}`: 1, "spliced_forward_seconds_count": 3,
		"spliced_pause_seconds_count": 1, `spliced_machine_reachable{machine="2"}`: 3, "spliced_block_height": 3 * float64(w.Height()),
	} {
		require.Equal(t, want, metric(series, hub...), series)
	}
	for _, path := range []string{"/metrics", "/status"} {
		for token, want := range map[string]int{"": 401, hub[0].Text("token", "invoice"): 403, readOnly: 200} {
			status, _ := get(hub[0], path, token)
			require.Equal(t, want, status, path)
		}
	}

	probe := func(path string) int {
		status, _ := get(hub[0], path, "")
		return status
	}
	require.Equal(t, 200, probe("/readyz"))
	hub[1].Kill()
	hub[2].Kill()
	w.Until("the machine is not ready", func() bool { return probe("/readyz") == 503 })
	require.Equal(t, 200, probe("/healthz"))
	require.Positive(t, metric("spliced_groups_without_leader", hub[0]))
	_, html := get(hub[0], "/status", readOnly)
	require.Contains(t, html, "unreachable")
	require.Contains(t, html, "Part of the node does not answer")
	hub[0].Stop(syscall.SIGTERM)
}
