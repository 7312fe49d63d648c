package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// get fetches a path from a hub machine's API port.
func get(m *clitest.Machine, path, token string) (status int, body string) {
	return fetch(m, baseURL(m)+path, token)
}

func baseURL(m *clitest.Machine) string {
	base, _, _ := strings.Cut(m.Text("page"), "/#")
	return base
}

func fetch(m *clitest.Machine, url, token string) (status int, body string) {
	request, err := http.NewRequestWithContext(m.Context(), http.MethodGet, url, nil)
	require.NoError(m, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(m, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(m, err)
	return response.StatusCode, string(text)
}

// metric scrapes one series.
func metric(m *clitest.Machine, series string) float64 { return scraper(m)(series) }

// scraper returns a form of metric that starts no process, and so takes little time on a busy host.
func scraper(m *clitest.Machine) func(series string) float64 {
	url, token := baseURL(m)+"/metrics", m.Text("token", "read-only")
	return func(series string) float64 {
		_, text := fetch(m, url, token)
		found := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(series) + ` (.+)$`).FindStringSubmatch(text)
		require.NotNil(m, found, "%s is not in:\n%s", series, text)
		value, err := strconv.ParseFloat(found[1], 64)
		require.NoError(m, err)
		return value
	}
}

// browse returns the document as Chromium has it once the page's script has run.
func browse(t *testing.T, url string) string {
	if _, err := exec.LookPath("chromium"); err != nil {
		t.Skip("it needs chromium")
	}
	// Not t.TempDir, which fails the test if one of Chromium's helpers is still writing.
	profile, err := os.MkdirTemp("", "chromium")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(profile) })
	ctx, cancel := context.WithTimeout(t.Context(), 3*clitest.Patience)
	defer cancel()
	// Virtual time stands still while a fetch is under way, so the budget holds on a slow host too.
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--disable-dev-shm-usage", "--user-data-dir=" + profile, "--virtual-time-budget=500", "--dump-dom", url,
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // Chromium will not start as root without it.
	}
	dom, err := exec.CommandContext(ctx, "chromium", args...).Output()
	require.NoError(t, err)
	return string(dom)
}

// browseUntil loads a page again until it has all the texts, since it shows only what the node answers in time.
func browseUntil(t *testing.T, url string, texts ...string) string {
	for deadline := time.Now().Add(3 * clitest.Patience); ; {
		dom := browse(t, url)
		missing := slices.IndexFunc(texts, func(text string) bool { return !strings.Contains(dom, text) })
		if missing < 0 {
			return dom
		}
		require.True(t, time.Now().Before(deadline), "%q is not in:\n%s", texts[missing], dom)
	}
}

// The hub is one machine, because the counts are exact only while no leader changes.
func TestMetricsAndPage(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "4", "--listen", clitest.FreeAddrs(1), "--settle-every", "never")[0]
	alice, bob := w.InitNode("alice", 1)[0], w.InitNode("bob", 1)[0]
	clitest.Start(hub, alice, bob)
	link, readOnly := hub.Text("page"), hub.Text("token", "read-only")
	t.Run("wrong token in a browser", func(t *testing.T) {
		require.Contains(t, browse(t, link+"x"), "The node refused that token.")
	})

	hub.Fund(10_000_000, 10_000_000)
	w.Mine(3, hub)
	for _, p := range []*clitest.Machine{alice, bob} {
		p.Text("connect", hub.ID+"@"+clitest.Answer[pb.GetInfoResponse](hub, "info").Addresses[0])
	}
	w.Broadcast(clitest.Answer[pb.OpenChannelsResponse](hub, "open", alice.ID, "0.01btc", bob.ID, "0.01btc", "--push", "400000sat").Txid)
	w.Mine(3, hub, alice, bob)
	channel := func(p *clitest.Machine) *pb.Channel {
		return clitest.Answer[pb.ListChannelsResponse](p, "channels").Channels[0]
	}
	w.Until("the channels are open", func() bool { return clitest.AtRest(channel(alice)) && clitest.AtRest(channel(bob)) })

	alice.Text("splice", "out", channel(alice).Alias, "50000sat")
	w.Until("the hub has the request", func() bool {
		return clitest.Answer[pb.ListSettlementsResponse](hub, "settlement", "list").Waiting == 1
	})
	hub.Text("settlement", "run")
	txid := alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING).Txid
	w.Broadcast(txid)
	bill := func() *pb.Invoice {
		return clitest.Answer[pb.CreateInvoiceResponse](bob, "invoice", "create", "1000sat").Invoice
	}
	cancelled := bill()
	bob.Text("invoice", "cancel", cancelled.PaymentHash)
	for range 3 {
		alice.Text("pay", bill().Text)
	}
	alice.Refusal("pay", cancelled.Text)

	t.Run("browser", func(t *testing.T) {
		// The page shows whole seconds, and only what the node answers in time.
		var dom string
		for deadline := time.Now().Add(clitest.Patience); !strings.Contains(dom, `<dd id="failed">1<`) && time.Now().Before(deadline); {
			dom = browse(t, link)
		}
		for _, want := range []string{"Settlement 1", `<li class="now">broadcast`, txid, alice.ID, `<td class="good">up`, "<form hidden",
			`<dd id="settled">3<`, `<dd id="failed">1<`, `<dd id="p99">≤ `, fmt.Sprintf(`<td class="n pauses">%v<`, metric(hub, "spliced_pause_seconds_count"))} {
			require.Contains(t, dom, want)
		}
		require.NotContains(t, dom, readOnly)
	})

	for series, want := range map[string]float64{
		`spliced_forwards_total{outcome="settled"}`: 3, `spliced_forwards_total{outcome="failed"}`: 1, "spliced_forward_seconds_count": 3,
		"spliced_block_height": float64(w.Height()), `spliced_forward_failures_total{cause="rejected"}`: 1,
	} {
		require.Equal(t, want, metric(hub, series), series)
	}
	w.Until("there is a census", func() bool {
		_, text := get(hub, "/metrics", readOnly)
		return strings.Contains(text, `spliced_channels{status="open"} 2`)
	})
	require.EqualValues(t, 2, metric(hub, "spliced_peers_connected"))
	require.Positive(t, metric(hub, `spliced_settlement_age_seconds{stage="unconfirmed"}`))
	require.InDelta(t, 1_200_000, metric(hub, `spliced_channel_balance_sat{kind="local"}`), 3000, "two channels, less the pushes")
	require.Greater(t, metric(hub, "spliced_disk_free_bytes"), metric(hub, "spliced_disk_needed_bytes"))
	require.Positive(t, metric(hub, "spliced_pause_seconds_count"))
	w.Mine(3, hub, alice)
	w.Until("the settlement is counted", func() bool {
		_, text := get(hub, "/metrics", readOnly)
		return strings.Contains(text, `spliced_settlements_total{status="locked"} 1`)
	})
	for _, path := range []string{"/metrics", "/status"} {
		for token, want := range map[string]int{"": 401, hub.Text("token", "invoice"): 403, readOnly: 200} {
			status, _ := get(hub, path, token)
			require.Equal(t, want, status, path)
		}
	}
	for path, want := range map[string]int{"/metrics": 200, "/status": 403, "/funds": 403, "/search": 403} {
		status, _ := get(hub, path, hub.Text("token", "metrics"))
		require.Equal(t, want, status, path)
	}
}

func TestProbesAndPageWithoutAMajority(t *testing.T) {
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 3, "--hub", "--shards", "4", "--listen", clitest.FreeAddrs(3))
	clitest.Start(hub...)
	readOnly := hub[0].Text("token", "read-only")
	probe := func(path string) int {
		status, _ := get(hub[0], path, "")
		return status
	}
	pageHas := func(texts ...string) bool {
		_, html := get(hub[0], "/status", readOnly)
		return !slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(html, text) })
	}
	const reachable = `spliced_machine_reachable{machine="2"}`
	w.Until("all is well", func() bool {
		return probe("/readyz") == 200 && metric(hub[0], reachable) == 1 && pageHas("Forwarded payments", "None yet")
	})
	_, scraped := get(hub[0], "/metrics", readOnly)
	require.Contains(t, scraped, `spliced_machine_slow{machine="2",part="disk"}`)
	require.Positive(t, metric(hub[0], "spliced_elections_total")+metric(hub[1], "spliced_elections_total")+metric(hub[2], "spliced_elections_total"))

	hub[1].Kill()
	hub[2].Kill()
	w.Until("the machine says what it lacks", func() bool {
		return probe("/readyz") == 503 && metric(hub[0], reachable) == 0 && metric(hub[0], "spliced_groups_without_leader") > 0 &&
			pageHas("unreachable", "Part of the node does not answer")
	})
	require.Equal(t, 200, probe("/healthz"))
	hub[0].Stop(syscall.SIGTERM)
}
