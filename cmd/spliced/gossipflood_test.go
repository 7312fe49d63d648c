package main

import (
	"context"
	"crypto/rand"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/app/api"
	"harborlane.example/spliced/internal/app/cli/clitest"
	"harborlane.example/spliced/internal/app/config"
	"harborlane.example/spliced/internal/bolt/lnwire"
	pb "harborlane.example/spliced/proto/spliced/v1"
)

const (
	floodRounds = 5
	floodWindow = 3 * time.Second
	// In each floodTick the peer sends floodNews valid updates, which is all that the hub admits, and then four times as much again.
	floodTick = 2 * time.Millisecond
	floodNews = 20
	// Each kind of payment starts once in payTick.
	payTick = 10 * time.Millisecond
)

// TestMeasureAGossipFlood is the measurement in journal/gossip.md. Windows with and without a flood take turns.
func TestMeasureAGossipFlood(t *testing.T) {
	if os.Getenv("SPLICED_MEASURE_FLOOD") == "" {
		t.Skip("skipped: set SPLICED_MEASURE_FLOOD on a quiet host")
	}
	h := newPublicHub(t, 10_000)
	hub, payer, payee := h.machines[0], h.InitNode("payer", 1)[0], h.InitNode("payee", 1)[0]
	clitest.Start(payer, payee)
	for _, phone := range []*clitest.Machine{payer, payee} {
		phone.Text("connect", hub.ID+"@"+clitest.Answer[pb.GetInfoResponse](hub, "info").Addresses[0])
	}
	h.open(payer.ID, payee.ID)
	hintOf := func(m *clitest.Machine) *pb.Hint {
		return clitest.Answer[pb.ListChannelsResponse](m, "channels").Channels[0].Hint
	}
	h.Until("the phones have hints", func() bool { return hintOf(payer) != nil && hintOf(payee) != nil })
	h.agree()
	kinds := map[string]*paymentTimer{
		"phone to phone":           {client: clientOf(payer), payee: payee.ID, hints: []*pb.Hint{hintOf(payee)}},
		"hub to the flooding peer": {client: clientOf(hub), payee: h.peerID},
	}

	var news [floodRounds][][]byte
	var signing sync.WaitGroup
	for round := range news {
		signing.Go(func() {
			const each = int(floodWindow/floodTick) * floodNews
			for i := round * each; i < (round+1)*each; i++ {
				at := time.Now().Add(time.Duration(i/2/len(h.invented)) * time.Minute)
				news[round] = append(news[round], lnwire.Encode(nil, h.invented[i/2%len(h.invented)].Update(i%2, at, uint32(i))))
			}
		})
	}
	signing.Wait()
	for window := range 2 * floodRounds {
		flooded := window % 2
		ctx, cancel := context.WithTimeout(t.Context(), floodWindow)
		var running sync.WaitGroup
		for _, timer := range kinds {
			running.Go(func() { timer.run(ctx, t, flooded) })
		}
		if flooded == 1 {
			tick := time.Tick(floodTick)
			for batch := range slices.Chunk(news[window/2], floodNews) {
				<-tick
				require.NoError(t, h.link.Load().Write(slices.Repeat(batch, 5)))
			}
		}
		running.Wait()
		cancel()
		time.Sleep(time.Second)
	}

	for _, m := range h.machines {
		t.Logf("a machine accepted %.0f messages and dropped %.0f",
			metric(m, `spliced_gossip_messages_total{outcome="accepted"}`), metric(m, `spliced_gossip_messages_total{outcome="dropped"}`))
	}
	for name, timer := range kinds {
		t.Logf("%s: p50 %v and p99 %v; in a flood %v and %v", name, timer.percentile(0, 50), timer.percentile(0, 99), timer.percentile(1, 50), timer.percentile(1, 99))
	}
}

func clientOf(m *clitest.Machine) api.Client {
	cfg, err := config.Dir(m.Dir).Config()
	require.NoError(m, err)
	return api.NewClient("http://"+cfg.API.Listen, m.Read("token"), nil)
}

// paymentTimer starts payments at a steady rate, whether or not earlier ones have ended.
type paymentTimer struct {
	client api.Client
	payee  string
	hints  []*pb.Hint

	mu   sync.Mutex
	took [2][]time.Duration // without and with a flood
}

func (p *paymentTimer) run(ctx context.Context, t *testing.T, flooded int) {
	var paying sync.WaitGroup
	defer paying.Wait()
	for tick := time.Tick(payTick); ctx.Err() == nil; <-tick {
		paying.Go(func() {
			began := time.Now()
			_, err := p.client.Keysend(t.Context(), &pb.KeysendRequest{IdempotencyKey: rand.Text(), NodeId: p.payee, AmountMsat: 100_000, Hints: p.hints})
			took := time.Since(began)
			assert.NoError(t, err)
			p.mu.Lock()
			defer p.mu.Unlock()
			p.took[flooded] = append(p.took[flooded], took)
		})
	}
}

func (p *paymentTimer) percentile(flooded, percent int) time.Duration {
	slices.Sort(p.took[flooded])
	return p.took[flooded][len(p.took[flooded])*percent/100].Round(10 * time.Microsecond)
}
