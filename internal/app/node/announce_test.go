package node

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/bolt/keys"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/simchain"
)

func TestAPhoneDialsTheDNSNameThatALoneHubHasAnnounced(t *testing.T) {
	const name = "hub.invalid:9735"
	chain := simchain.New(time.Now())
	start := func(seed byte, cfg Config) *Node {
		host, err := replica.Open(replica.Config{Dir: t.TempDir(), Workers: 1})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, host.Close()) })
		cfg.Ring, cfg.Params, cfg.Host, cfg.Chain = keys.NewRing(keys.Seed{seed}), &chaincfg.RegressionNetParams, host, chain.Source()
		n, err := Start(cfg)
		require.NoError(t, err)
		t.Cleanup(n.Close)
		return n
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	hub := start(1, Config{Coordinator: true, Listener: listener, Announce: Announce{Addrs: []string{name}}})

	// Each link is cut after a second, and the next few calls to the hub's own address fail.
	var dialled atomic.Bool
	var calls atomic.Int32
	phone := start(2, Config{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		if addr == name {
			dialled.Store(true)
		}
		if addr != listener.Addr().String() || calls.Add(1)%4 != 1 {
			return nil, errors.New("unreachable")
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err == nil {
			time.AfterFunc(time.Second, func() { conn.Close() })
		}
		return struct{ net.Conn }{conn}, err // A bare socket would be taken over, and could not be cut here.
	}})
	require.NoError(t, phone.Connect(t.Context(), &op.Connect{Peer: hub.ring.NodeID(), Addrs: []string{listener.Addr().String()}}))
	require.Eventually(t, dialled.Load, time.Minute, 10*time.Millisecond)
}
