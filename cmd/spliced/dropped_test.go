package main

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/lab/simchain"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

// fullMempool gives the machines that are made from now on a server that takes no transaction while full is set.
func fullMempool(w *clitest.World) (full *atomic.Bool) {
	full = new(atomic.Bool)
	chain := simchain.NewServer(w.Sim, simchain.ServerConfig{User: w.Server.User, Password: w.Server.Password})
	server := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if full.Load() && bytes.Contains(body, []byte("sendrawtransaction")) {
			_, _ = io.WriteString(out, `{"error":{"code":-26,"message":"mempool min fee not met"}}`)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		chain.ServeHTTP(out, r)
	}))
	w.Cleanup(server.Close)
	w.Server.URL = server.URL
	return full
}

func TestASettlementThatAnEarlierReleaseDroppedIsSentAgain(t *testing.T) {
	old := filepath.Join(releasesDir(t), "5e3de31", "spliced")
	t.Parallel()
	v := villageOn(t, old)
	full := fullMempool(v.World)
	v.hub = v.InitNode("old", 1, "--hub", "--shards", "2", "--settle-every", "never", "--listen", v.addr)[0]
	v.open()
	full.Store(true)
	v.alice.Text("splice", "out", v.hub.Channel(v.channels[0]).ChannelId, "200000sat")
	v.Until("the hub has the request", func() bool {
		return len(clitest.Answer[pb.ListSpliceRequestsResponse](v.hub, "settlement", "requests").Requests) > 0
	})
	v.hub.Text("settlement", "run")
	v.alice.LastSplice(pb.SpliceStatus_SPLICE_STATUS_PENDING)
	for range 10 {
		v.Mine(202, v.hub, v.alice)
	}
	// It tries its first broadcast for as long as it runs, so the mempool has room only once it is gone.
	v.hub.Stop(syscall.SIGTERM)
	full.Store(false)
	require.Empty(t, v.Mempool())

	v.alice.Stop(syscall.SIGTERM)
	v.hub.Program, v.alice.Program = "", ""
	clitest.Start(v.hub, v.alice)
	v.Until("the splice is locked", func() bool {
		open := clitest.Answer[pb.ListSettlementsResponse](v.hub, "settlement", "list").Settlements[0]
		if open.Status == pb.SettlementStatus_SETTLEMENT_STATUS_BROADCAST { // and not being signed
			v.Mine(1, v.hub, v.alice)
		}
		return clitest.Answer[pb.ListSplicesResponse](v.alice, "splice", "list").Splices[0].Status == pb.SpliceStatus_SPLICE_STATUS_LOCKED
	})
}
