package messenger

import (
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/slot"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/network/peer"
)

// metered is start with the real time for a try, and with links that keep their accounts. Only customers are vouched for.
func (e *end) metered(t *testing.T, cfg Config, customers ...*end) *end {
	cfg.RetryAfter, cfg.batch = 10*time.Second, 1
	e.start(t, cfg)
	var mu sync.Mutex
	links := map[ln.NodeID]*peer.MessageSender{}
	for _, c := range customers {
		links[c.id] = &peer.MessageSender{Peer: c.id, Vouched: true}
	}
	e.take = func(from ln.NodeID, data []byte) {
		mu.Lock()
		defer mu.Unlock()
		if links[from] == nil {
			links[from] = &peer.MessageSender{Peer: from}
		}
		e.Take(links[from], data)
	}
	return e
}

// countUnits adds up what an end is sent.
func (e *end) countUnits() *atomic.Int64 {
	units, take := new(atomic.Int64), e.take
	e.take = func(from ln.NodeID, data []byte) {
		units.Add(int64(unitsOf(len(data))))
		if take != nil {
			take(from, data)
		}
	}
	return units
}

// market has a wallet with an offer, and a payer, at one hub. The wallet's invoice is twice the request.
type market struct {
	t                  *testing.T
	hub, wallet, payer *end
	// door is the machine at which the others connect.
	door  *end
	offer ln.BlindedPath
}

func newMarket(t *testing.T, clustered bool) *market {
	m := &market{t: t, hub: newEnd(1), wallet: newEnd(2), payer: newEnd(3)}
	cfg := Config{Forwards: true, Post: func(_ context.Context, wallet ln.NodeID, _ ln.ShortID, message *lnwire.OnionMessage) bool {
		return m.hub.SendOnionMessage(wallet, message)
	}}
	m.door = m.hub
	if clustered {
		serve := new([2]func(net.Conn))
		machine := func(i int) *Cluster {
			return &Cluster{Self: i, Side: pipes{i, serve}, NamesSenders: func() bool { return true }, MachineOf: func(id ln.NodeID) (int, bool) {
				return map[ln.NodeID]int{m.wallet.id: 1}[id], true
			}}
		}
		cfg.Cluster = machine(0)
		m.door = newEnd(1).metered(t, cfg, m.payer)
		cfg.Cluster = machine(1)
	}
	m.hub.metered(t, cfg, m.wallet, m.payer)
	m.payer.metered(t, Config{}, m.hub)
	m.wallet.metered(t, Config{Answer: func(_ context.Context, request, _ []byte) (onion.Content, bool) {
		return onion.Content{Type: onion.Invoice, Body: slices.Repeat(request, 2)}, true
	}}, m.hub)
	join(m.wallet, m.hub)
	join(m.payer, m.door)
	var err error
	m.offer, err = onion.Blind(curve.NewBatch(), curve.Scalar{9}, []onion.Hop{
		{Node: m.hub.id, Payload: (&onion.HopData{Next: &m.wallet.id, Channel: new(slot.Slot(1).OrderID(7))}).Encode()}, {Node: m.wallet.id},
	})
	require.NoError(t, err)
	return m
}

func (m *market) stranger(key byte) *end {
	e := newEnd(key)
	e.take = func(ln.NodeID, []byte) {}
	join(e, m.door)
	return e
}

func (m *market) message(path ln.BlindedPath, size int, back ...*end) *lnwire.OnionMessage {
	content := onion.Content{Type: onion.InvoiceRequest, Body: make([]byte, size)}
	if len(back) > 0 {
		content.ReplyPath = new(pathThrough(m.t, back...))
	}
	message, err := onion.BuildMessage(curve.NewBatch(), curve.Scalar{10}, &path, content)
	require.NoError(m.t, err)
	require.Len(m.t, message.Packet, lnwire.OnionSize)
	return message
}

// floodFor sends something each 100 ms. The payer asks once a second, and must be answered at its first try.
func (m *market) floodFor(seconds int, send func(n int)) {
	for n := range 10 * seconds {
		send(n)
		synctest.Wait()
		if n%10 == 9 {
			began := time.Now()
			_, err := m.payer.Request(m.t.Context(), []ln.BlindedPath{m.offer}, onion.Content{Type: onion.InvoiceRequest, Body: []byte{1}})
			require.NoError(m.t, err)
			require.Zero(m.t, time.Since(began), "after %d messages", n)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func onEachHub(t *testing.T, run func(*testing.T, *market)) {
	for name, clustered := range map[string]bool{"one machine": false, "two machines": true} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { run(t, newMarket(t, clustered)) }) })
	}
}

func TestStrangersGetOnlyWhatACustomerLeavesOfAWalletsLink(t *testing.T) {
	const seconds = 15
	onEachHub(t, func(t *testing.T, m *market) {
		received, messages := m.wallet.countUnits(), []*lnwire.OnionMessage{m.message(pathThrough(t, m.hub, m.wallet), 0), m.message(m.offer, 0)}
		strangers := []*end{m.stranger(20), m.stranger(21), m.stranger(22), m.stranger(23)}
		m.floodFor(seconds, func(int) {
			for i, s := range strangers {
				s.SendOnionMessage(m.hub.id, messages[i%2])
			}
		})
		require.LessOrEqual(t, received.Load(), int64(outletBurst+10*seconds))
		require.Zero(t, m.wallet.Counts().Limited, "it reads all that it is sent")
	})
}

func TestAWalletSendsNoMoreInvoicesThanItsHubReadsAndTheSmallOnesFirst(t *testing.T) {
	const seconds = 15
	onEachHub(t, func(t *testing.T, m *market) {
		s := m.stranger(20)
		received, long := m.hub.countUnits(), m.message(m.offer, 700, m.hub, s)
		if m.door == m.hub {
			received.Add(-11 * seconds) // the requests
		}
		m.floodFor(seconds, func(int) { s.SendOnionMessage(m.hub.id, long) })
		require.LessOrEqual(t, received.Load(), int64(linkBurst+10*seconds))
		require.Positive(t, m.wallet.Counts().Limited)
	})
}

func TestRepliesThatWaitForARouteHoldUpNoOthers(t *testing.T) {
	for _, hubAnswers := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			m := newMarket(t, false)
			s, take := m.stranger(20), m.hub.take
			m.hub.take = func(from ln.NodeID, data []byte) {
				if kind, _ := lnwire.TypeOf(data); hubAnswers || kind != lnwire.TypeAskMessageRoutes {
					take(from, data)
				}
			}
			far := m.stranger(21)
			answers := far.countUnits()
			m.floodFor(20, func(n int) {
				if n%2 == 0 {
					s.SendOnionMessage(m.hub.id, m.message(m.offer, 1, newEnd(byte(50+n/2)), s))
				}
			})
			if hubAnswers {
				far.SendOnionMessage(m.hub.id, m.message(m.offer, 1, far))
				synctest.Wait()
				require.EqualValues(t, 1, answers.Load(), "a payer to which the wallet must ask the way")
			}
		})
	}
}

func TestAReplyPathThatGuessesTheIssuerGetsNoAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarket(t, false)
		s := m.stranger(20)
		answers := s.countUnits()
		s.SendOnionMessage(m.hub.id, m.message(m.offer, 1, m.wallet, m.hub, s))
		_, err := m.payer.Request(t.Context(), []ln.BlindedPath{pathThrough(t, m.payer, m.hub, s)}, onion.Content{Type: onion.InvoiceRequest})
		require.ErrorIs(t, err, ErrOwnPath, "nor does an offer that guesses the payer get a request")
		time.Sleep(time.Minute)
		require.Zero(t, answers.Load())

		var from atomic.Value
		s.take = func(peer ln.NodeID, _ []byte) { from.Store(peer) }
		join(s, m.wallet)
		s.SendOnionMessage(m.hub.id, m.message(m.offer, 1, s))
		synctest.Wait()
		require.Equal(t, m.hub.id, from.Load(), "a peer of the wallet's hears only from the hub")
	})
}

func TestABatchOfRequestsSharesOneQuestionAndIsPaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		payer, hub, shop := newEnd(1), newEnd(2), newEcho(t, 3)
		hub.metered(t, Config{Forwards: true, RoutingPeers: []ln.NodeID{shop.id}}, payer)
		payer.metered(t, Config{}, hub)
		join(payer, hub, shop)
		received, began := hub.countUnits(), time.Now()
		var requests sync.WaitGroup
		var failed atomic.Int32
		for range 120 {
			requests.Go(func() {
				if _, err := payer.Request(t.Context(), []ln.BlindedPath{pathThrough(t, shop)}, onion.Content{Type: onion.InvoiceRequest}); err != nil {
					failed.Add(1)
				}
			})
		}
		requests.Wait()
		require.Zero(t, failed.Load())
		require.Less(t, time.Since(began), 10*time.Second)
		require.EqualValues(t, 1+2*120, received.Load())
	})
}

func TestAHundredBusyCustomersLeaveRoomForAQuietOne(t *testing.T) {
	class, busy, quiet, data := newClasses()[customers], make([]account, 200), new(account), make([]byte, unitBytes)
	for i := range 40_000 { // ten a second from each
		now := time.Unix(1e9, 0).Add(time.Duration(i) * 500 * time.Microsecond)
		class.admit(&busy[i%len(busy)], data, now)
		if i > 4000 && i%2003 == 0 {
			_, admitted := class.admit(quiet, data, now)
			require.True(t, admitted)
		}
	}
}

func TestARequestGoesRoundADeadNodeBehindTheOnlyRoutingPeer(t *testing.T) {
	for dead := range 2 {
		synctest.Test(t, func(t *testing.T) {
			phone, hub, near, far, shop := newEnd(1), newEnd(2), newEnd(3).metered(t, Config{Forwards: true}), newEnd(4).metered(t, Config{Forwards: true}), newEcho(t, 5)
			middles := []*end{newEnd(6).metered(t, Config{Forwards: true}), newEnd(7).metered(t, Config{Forwards: true})}
			hub.metered(t, Config{Forwards: true, Graph: newGraph(hub.id, []*end{near, middles[0], far, shop}, []*end{near, middles[1], far})})
			join(phone.metered(t, Config{}), hub, near, middles[1-dead], far, shop)
			phone.echoes(t, 1, pathThrough(t, shop))
			hub.echoes(t, 1, pathThrough(t, shop))
		})
	}
}

// visitor links the nodes that it knows.
type visitor struct {
	from  *end
	known map[ln.NodeID]*end
	dials atomic.Int32
}

func (v *visitor) CanVisit(ln.NodeID) bool { return true }

func (v *visitor) Visit(_ context.Context, to ln.NodeID, _ time.Duration) error {
	v.dials.Add(1)
	time.Sleep(time.Second)
	if v.known[to] == nil {
		return net.ErrClosed
	}
	join(v.from, v.known[to])
	return nil
}

func TestAHubDialsANodeThatNoRouteLeadsToWithinARate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 30
		phone, hub, router, stranger, shop := newEnd(1), newEnd(2), newEnd(3), newEnd(4), newEcho(t, 5)
		v := &visitor{from: hub, known: map[ln.NodeID]*end{shop.id: shop}}
		hub.metered(t, Config{Forwards: true, Visitor: v, RoutingPeers: []ln.NodeID{router.id}}, phone)
		join(phone.metered(t, Config{}), hub, router)
		join(stranger, hub)
		m := &market{t: t}
		router.SendOnionMessage(hub.id, m.message(pathThrough(t, hub, shop), 0))
		synctest.Wait()
		require.Zero(t, v.dials.Load())

		for n := range 5 * seconds {
			stranger.SendOnionMessage(hub.id, m.message(pathThrough(t, hub, newEnd(byte(50+n))), 0))
			time.Sleep(200 * time.Millisecond)
		}
		began := time.Now()
		phone.echoes(t, 1, pathThrough(t, shop))
		require.Equal(t, time.Second, time.Since(began))
		require.LessOrEqual(t, v.dials.Load(), int32(outletBurst+visitRate*seconds))
	})
}

func TestAReplyGoesRoundADeadNode(t *testing.T) {
	for dead := range 2 {
		synctest.Test(t, func(t *testing.T) {
			hub, near, payer := newEnd(1), newEnd(2).metered(t, Config{Forwards: true}), newEnd(3)
			middles := []*end{newEnd(4).metered(t, Config{Forwards: true}), newEnd(5).metered(t, Config{Forwards: true})}
			hub.metered(t, Config{Forwards: true, Graph: newGraph(hub.id, []*end{near, middles[0], payer}, []*end{near, middles[1], payer})})
			wallet := newEnd(6).metered(t, Config{Answer: func(context.Context, []byte, []byte) (onion.Content, bool) {
				return onion.Content{Type: onion.Invoice}, true
			}})
			answers, m := payer.countUnits(), &market{t: t}
			join(wallet, hub, near, middles[1-dead], payer)
			near.SendOnionMessage(hub.id, m.message(pathThrough(t, hub, wallet), 1, payer))
			synctest.Wait()
			require.EqualValues(t, 1, answers.Load())
		})
	}
}

func TestStrangersDoNotUseUpTheLookUpsOfPrivateChannels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const alias = 1 << 50
		m := &market{t: t, hub: newEnd(1), payer: newEnd(2), wallet: newEcho(t, 3)}
		var lookups atomic.Int32
		m.door = m.hub.metered(t, Config{Forwards: true, PeerOf: func(_ context.Context, id ln.ShortID) (ln.NodeID, bool) {
			lookups.Add(1)
			return m.wallet.id, id == alias
		}}, m.payer, m.wallet)
		join(m.payer.metered(t, Config{}), m.hub, m.wallet)
		over := func(channel ln.ShortID) ln.BlindedPath {
			path, err := onion.Blind(curve.NewBatch(), curve.Scalar{9}, []onion.Hop{{Node: m.hub.id, Payload: (&onion.HopData{Channel: &channel}).Encode()}, {Node: m.wallet.id}})
			require.NoError(t, err)
			return path
		}
		m.offer = over(alias)
		var strangers []*end
		for key := range byte(15) {
			strangers = append(strangers, m.stranger(20+key))
		}
		astray := m.message(over(alias+1), 0)
		m.floodFor(3, func(int) {
			for _, s := range strangers {
				s.SendOnionMessage(m.hub.id, astray)
			}
		})
		require.LessOrEqual(t, lookups.Load(), int32(outletBurst+3*lookupRate))
	})
}

func TestLargeInvoicesWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarket(t, false)
		var requests sync.WaitGroup
		var failed atomic.Int32
		for range 12 {
			requests.Go(func() {
				if _, err := m.payer.Request(t.Context(), []ln.BlindedPath{m.offer}, onion.Content{Type: onion.InvoiceRequest, Body: make([]byte, 700)}); err != nil {
					failed.Add(1)
				}
			})
		}
		requests.Wait()
		require.Zero(t, failed.Load())
	})
}

func TestLargeInvoicesForOneOfferLeaveRoomForThoseOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMarket(t, false)
		other, err := onion.MessagePath(curve.NewBatch(), curve.Scalar{8}, []ln.NodeID{m.hub.id, m.wallet.id}, &onion.HopData{PathID: []byte("another")})
		require.NoError(t, err)
		s := m.stranger(20)
		long := m.message(other, 700, m.hub, s)
		go func() {
			for sleep(t.Context(), 200*time.Millisecond) {
				s.SendOnionMessage(m.hub.id, long)
			}
		}()
		for range 3 {
			time.Sleep(15 * time.Second)
			began := time.Now()
			_, err := m.payer.Request(t.Context(), []ln.BlindedPath{m.offer}, onion.Content{Type: onion.InvoiceRequest, Body: make([]byte, 700)})
			require.NoError(t, err)
			require.Less(t, time.Since(began), 5*time.Second)
		}
	})
}
