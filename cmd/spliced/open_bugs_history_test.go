package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/lab/openbugs"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// A proxy holds the command's request, which it has never passed on, while the node is recovered.
func TestOpenBugACommandThatARestoreOvertakesIsCarriedOut(t *testing.T) {
	t.Parallel()
	m := clitest.NewWorld(t).InitNode("shop", 1)[0]
	clitest.Start(m)
	historyOf(m)
	settings, err := config.Dir(m.Dir).Config()
	require.NoError(t, err)

	h2c := new(http.Protocols)
	h2c.SetUnencryptedHTTP2(true)
	toNode := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: settings.API.Listen})
	toNode.Transport = &http.Transport{Protocols: h2c, DisableKeepAlives: true}
	var requests atomic.Int32
	released := make(chan struct{})
	proxy := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/CreateInvoice") && requests.Add(1) == 1 {
			select {
			case <-released:
			case <-r.Context().Done():
			}
		}
		toNode.ServeHTTP(w, r)
	}))
	proxy.Config.Protocols = h2c
	proxy.Start()
	t.Cleanup(proxy.Close)

	wait := m.Background("invoice", "create", "1sat", "--url", proxy.URL, "--timeout", "10m")
	m.Until("the request is held", func() bool { return requests.Load() == 1 })
	m.Stop(syscall.SIGTERM)
	m.Text("recover", "--declare-stale")
	clitest.Start(m)
	m.Text("recover")
	close(released)
	result := wait() // It gives the command again if that is refused for its history.
	require.Zero(t, result.Status, result.Stderr)
	require.Len(t, clitest.Answer[pb.ListInvoicesResponse](m, "invoice", "list").Invoices, 1)
	openbugs.Expect(t, "flakes-16", requests.Load() == 1, "a command that was never delivered before is carried out")
}
