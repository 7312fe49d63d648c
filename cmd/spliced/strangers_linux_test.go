package main

import (
	"crypto/rand"
	"encoding/hex"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/crypto/curve"
)

func TestStrangersKeepNobodyFromAFullMachine(t *testing.T) {
	const files = 1024
	w, addr := clitest.NewWorld(t), clitest.FreeAddrs(1)
	hub := w.InitNode("hub", 1, "--hub", "--shards", "2", "--listen", addr)[0]
	customer, newcomer := w.InitNode("customer", 1)[0], w.InitNode("newcomer", 1)[0]
	hub.Files = files
	hub.Edit("spliced.toml", `log_level = "info"`, `log_level = "debug"`)
	clitest.Start(hub, customer, newcomer)
	hub.Fund(5_000_000, 1_000_000)
	w.Mine(3, hub)
	customer.Text("connect", hub.ID+"@"+addr)
	w.Until("the hub has its customer", func() bool { return strings.Count(hub.Text("peers"), " yes ") == 1 })
	hub.Text("open", customer.ID, "0.01btc")

	crowdIn(t, hub, addr, files)
	newcomer.Text("connect", hub.ID+"@"+addr)
	w.Until("the newcomer is in", func() bool { return strings.Count(newcomer.Text("peers"), " yes ") == 1 })
	require.Contains(t, hub.Logged(), "the peer has no channel")
	require.NotRegexp(t, customer.ID+`.*the peer has no channel`, hub.Logged())
}

// crowdIn has strangers call a node, and stay for as long as it lets them.
func crowdIn(t *testing.T, m *clitest.Machine, addr string, strangers int) {
	id, err := hex.DecodeString(m.ID)
	require.NoError(t, err)
	for range strangers {
		conn, err := net.Dial("tcp", addr)
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		if link, err := noise.NewIdentity(curve.NewSecret(rand.Reader)).Initiate(conn, curve.Point(id)); err == nil {
			_ = link.Write([][]byte{lnwire.Encode(nil, &lnwire.Init{Features: lnwire.Offered(), Version: lnwire.OurVersion})}) // It may be closed at any time.
		}
	}
}
