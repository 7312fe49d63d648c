package main

import (
	"crypto/rand"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/noise"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/crypto/curve"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

func TestAFloodOfOnionMessagesWritesNoRecord(t *testing.T) {
	const flood = 1000
	t.Parallel()
	w := clitest.NewWorld(t)
	hub := w.InitNode("hub", 1, "--hub", "--listen", clitest.FreeAddrs(1), "--settle-every", "never")[0]
	clitest.Start(hub)
	ring, err := config.Dir(hub.Dir).Ring()
	require.NoError(t, err)
	stranger := noise.NewIdentity(curve.NewSecret(rand.Reader))
	var link *noise.Conn
	w.Until("the stranger is connected", func() bool {
		socket, err := net.Dial("tcp", clitest.Answer[pb.GetInfoResponse](hub, "info").Addresses[0])
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close() })
		init := &lnwire.Init{Features: lnwire.Offered().Standard()}
		if link, err = stranger.Initiate(socket, ring.NodeID(), lnwire.Encode(nil, init)); err == nil {
			_, err = link.Read()
		}
		return err == nil
	})
	records := func() (sum uint64) {
		for _, g := range clitest.Answer[pb.GetClusterResponse](hub, "cluster", "status").Groups {
			sum += g.AppliedIndex
		}
		return sum
	}

	// Each message is valid, and goes back to its sender.
	b := curve.NewBatch()
	path, err := onion.MessagePath(b, curve.Scalar{1}, []ln.NodeID{ring.NodeID(), stranger.Public()}, &onion.HopData{})
	require.NoError(t, err)
	message, err := onion.BuildMessage(b, curve.Scalar{2}, &path, onion.Content{})
	require.NoError(t, err)
	go func() {
		for _, err := link.Read(); err == nil; _, err = link.Read() {
		}
	}()
	counted := func(outcome string) int {
		return int(metric(hub, `spliced_onion_messages_total{outcome="`+outcome+`"}`))
	}
	// A hub that has just started has records of its own to write, so the flood is repeated until it meets none.
	sent := 0
	w.Until("a flood has left the log as it was", func() bool {
		before := records()
		require.NoError(t, link.Write(slices.Repeat([][]byte{lnwire.Encode(nil, message)}, flood)))
		sent += flood
		w.Until("each message is accounted for", func() bool { return counted("forwarded")+counted("limited")+counted("undeliverable") == sent })
		return records() == before
	})
	require.Positive(t, counted("forwarded"))
	require.Positive(t, records())
}
