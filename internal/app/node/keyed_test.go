package node

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/bolt3"
	"harborlane.example/spliced/internal/bolt/invoice"
	"harborlane.example/spliced/internal/cluster/replica"
	"harborlane.example/spliced/internal/contract/group"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/groupkit/refusal"
	"harborlane.example/spliced/internal/lab/rig"
)

// stage is a hub of the rig's with one phone, and one clock for its groups and its machines.
type stage struct {
	*rig.World
	t     *testing.T
	mu    sync.Mutex
	hub   *rig.Node
	phone *rig.End
}

// machine carries a Node's requests to the hub's groups.
type machine struct {
	*Node
	stage *stage
	// meanwhile, if set, runs once, before the request that follows skip others.
	meanwhile func()
	skip      int
	// full has every group's queue refuse.
	full bool
}

func onStage(t *testing.T, play func(s *stage)) {
	synctest.Test(t, func(t *testing.T) { play(newStage(t)) })
}

func newStage(t *testing.T) *stage {
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 3})
	return &stage{World: w, t: t, hub: hub, phone: phones[0]}
}

func (s *stage) machine() *machine {
	m := &machine{stage: s}
	m.Node = &Node{cfg: Config{Shards: s.hub.Shards, Params: &chaincfg.RegressionNetParams, Coordinator: true}, ring: s.hub.Ring, host: m}
	return m
}

func (s *stage) wait(d time.Duration) {
	s.Advance(d)
	time.Sleep(d)
}

func (m *machine) Call(_ context.Context, id replica.GroupID, request any) (any, error) {
	if m.full {
		return op.Errorf(op.Busy, "too many requests are waiting"), nil
	}
	if run := m.meanwhile; run != nil {
		if m.skip--; m.skip < 0 {
			m.meanwhile = nil
			run()
		}
	}
	s := m.stage
	s.mu.Lock()
	defer s.mu.Unlock()
	call := s.hub.Groups[id.Index].Call(request)
	for s.Run(); call.Answer == nil; {
		s.wait(100 * time.Millisecond)
	}
	return call.Answer, nil
}

func (s *stage) invoice(amount ln.Msat, expiry time.Duration) string {
	preimage := ln.Preimage{1, s.Key()[0]}
	rig.Ask[op.Invoice](s.phone.Node, &op.AddInvoice{Hash: preimage.Hash(), Preimage: &preimage, Secret: [32]byte{1}, Amount: amount})
	text, err := (&invoice.Invoice{
		Network: invoice.Network(&chaincfg.RegressionNetParams), Payee: s.phone.ID, Amount: amount, Hash: preimage.Hash(), Secret: [32]byte{1},
		Created: time.Now(), Expiry: expiry, FinalDelta: 200,
	}).Encode(s.phone.Ring.NodeKey())
	require.NoError(s.t, err)
	return text
}

func paid(p *op.Payment, err error) error {
	if err == nil && p.Status != op.PaymentSucceeded {
		return p.Failure
	}
	return err
}

func errOf[A any](_ A, err error) error { return err }

// keyedCall is refused until its obstacle is lifted.
type keyedCall struct {
	call func(m *machine) error
	lift func()
}

func keyedCalls() map[string]func(s *stage) keyedCall { return keyedCallsIn(context.Background()) }

func keyedCallsIn(ctx context.Context) map[string]func(s *stage) keyedCall {
	outside := bolt3.KeyOutput(other.NodeID())
	offline := func(s *stage, call func(m *machine) error) keyedCall {
		s.phone.Wire.Cut()
		s.wait(10 * time.Second)
		return keyedCall{call, func() { s.phone.Wire.Connect(); s.Run() }}
	}
	poor := func(s *stage, call func(m *machine) error) keyedCall {
		return keyedCall{call, func() { s.Fund([]*rig.Node{s.hub}, 200*rig.Coin) }}
	}
	payInvoice := func(key string) func(s *stage) keyedCall {
		return func(s *stage) keyedCall {
			r := &PayInvoice{Key: key, Invoice: s.invoice(50_000, time.Hour)}
			return offline(s, func(m *machine) error { return paid(m.PayInvoice(ctx, r)) })
		}
	}
	return map[string]func(s *stage) keyedCall{
		"PayInvoice":             payInvoice("k"),
		"PayInvoice with no key": payInvoice(""),
		"Keysend": func(s *stage) keyedCall {
			return offline(s, func(m *machine) error {
				return paid(m.Keysend(ctx, &Keysend{Key: "k", Payee: s.phone.ID, Amount: 50_000}))
			})
		},
		"PayAddress": func(s *stage) keyedCall {
			server := &addressServer{stage: s}
			return offline(s, func(m *machine) error { return paid(server.pay(ctx, m)) })
		},
		"PayAddress whose server is down": func(s *stage) keyedCall {
			server := &addressServer{stage: s, down: true}
			return keyedCall{func(m *machine) error { return paid(server.pay(ctx, m)) }, func() { server.down = false }}
		},
		"Open": func(s *stage) keyedCall {
			r := &op.Open{Key: "k", Channels: []op.NewChannel{{Peer: s.phone.ID, Capacity: rig.Capacity}}}
			return offline(s, func(m *machine) error { return errOf(m.Open(ctx, r)) })
		},
		"Withdraw": func(s *stage) keyedCall {
			return poor(s, func(m *machine) error {
				return errOf(m.Withdraw(ctx, &op.Withdraw{Key: "k", Script: outside, Amount: 100 * rig.Coin}))
			})
		},
		"SpliceIn": func(s *stage) keyedCall {
			r := &op.RequestSplice{Key: "k", Channel: s.phone.Far.Alias, Amount: 100 * rig.Coin}
			return poor(s, func(m *machine) error { return errOf(m.RequestSplice(ctx, r)) })
		},
		"SpliceOut": func(s *stage) keyedCall {
			r := &op.RequestSplice{Key: "k", Channel: s.phone.Far.Alias, Amount: -rig.Half, Script: outside}
			return keyedCall{func(m *machine) error { return errOf(m.RequestSplice(ctx, r)) }, func() {
				p := s.phone.Pay(s.phone.Far, rig.Half.Msat()/2)
				s.wait(15 * time.Second)
				p.Succeeds()
			}}
		},
	}
}

// The call is held up before each of its requests in turn, for a moment or for long, and with or without a failover.
func TestAHeldCallDoesNothingOnceItsKeyHasBeenRefused(t *testing.T) {
	for name, prepare := range keyedCalls() {
		t.Run(name, func(t *testing.T) {
			for skip, struck := 0, true; struck; skip++ {
				for variant, gap := range []time.Duration{time.Millisecond, time.Minute, time.Minute} {
					onStage(t, func(s *stage) {
						c, slow, quick := prepare(s), s.machine(), s.machine()
						if variant == 1 {
							require.Error(s.t, c.call(slow), "a refusal from before the call")
							s.wait(time.Second)
						}
						slow.skip, slow.meanwhile = skip, func() {
							s.wait(time.Millisecond)
							require.Error(s.t, c.call(quick))
							c.lift()
							if variant == 2 {
								s.hub.Crash()
								s.phone.Wire.Reconnect()
							}
							s.wait(gap)
						}
						require.Error(s.t, c.call(slow), "held up after %d requests", skip)
						if struck = slow.meanwhile == nil; struck {
							require.NoError(s.t, c.call(slow), "a prompt repeat at the same machine")
						}
					})
				}
			}
		})
	}
}

// The call reaches its machine only after the refusal, so that nothing but its token can show its age.
func TestACallFromBeforeARefusalDoesNothingHoweverLateItArrives(t *testing.T) {
	ctx := new(struct{ context.Context })
	for name, prepare := range keyedCallsIn(ctx) {
		for _, failover := range []bool{false, true} {
			onStage(t, func(s *stage) {
				c := prepare(s)
				call := func(refusals uint64) *op.Error {
					ctx.Context = refusal.WithAttempt(context.Background(), refusals)
					err := c.call(s.machine())
					failure, refused := errors.AsType[*op.Error](err)
					require.Equal(s.t, err != nil, refused)
					return failure
				}
				require.NotEqual(s.t, op.StaleAttempt, call(0).Code, name)
				c.lift()
				if failover {
					s.hub.Crash()
					s.phone.Wire.Reconnect()
				}
				s.wait(time.Minute)
				late := call(0)
				require.NotNil(s.t, late, name)
				require.Equal(s.t, op.StaleAttempt, late.Code, name)
				require.GreaterOrEqual(s.t, late.RefusedAgo, time.Minute, name)
				require.Nil(s.t, call(late.Refusals), name)
				if name != "PayInvoice with no key" {
					require.Nil(s.t, call(0), "%s: a stale call hears of the success", name)
				}
			})
		}
	}
}

func TestAHeldCallHearsOfALaterSuccess(t *testing.T) {
	for name, prepare := range keyedCalls() {
		onStage(t, func(s *stage) {
			c, slow, quick, third := prepare(s), s.machine(), s.machine(), s.machine()
			slow.meanwhile = func() {
				s.wait(time.Millisecond)
				require.Error(s.t, c.call(quick))
				c.lift()
				s.wait(time.Millisecond)
				require.NoError(s.t, c.call(third), "%s: a prompt repeat at another machine", name)
			}
			if err := c.call(slow); name == "PayInvoice with no key" {
				require.True(s.t, hasCode(err, op.Conflict), err)
			} else {
				require.NoError(s.t, err, name)
			}
		})
	}
}

func TestAFullQueueIsNoRefusal(t *testing.T) {
	for name, prepare := range keyedCalls() {
		onStage(t, func(s *stage) {
			m := s.machine()
			m.full = true
			require.True(s.t, hasCode(prepare(s).call(m), op.NoAnswer), name)
		})
	}
}

func TestAHeldCallDoesNotPayAfterAConflictOrAnUnheardFailure(t *testing.T) {
	for _, key := range []string{"k", ""} {
		onStage(t, func(s *stage) {
			slow, ctx := s.machine(), s.t.Context()
			preimage := ln.Preimage{7}
			pay := &op.Pay{Key: "k", Payee: s.phone.ID, Hash: preimage.Hash(), Amount: 50_000, Keysend: &preimage, FinalDelta: 200}
			if slow.shardOf([]byte(pay.Key)) != slow.shardOf(pay.Hash[:]) {
				slow.skip = 1 // the binding
			}
			slow.meanwhile = func() {
				s.wait(time.Millisecond)
				rig.Ask[op.Invoice](s.phone.Node, &op.AddInvoice{Hash: pay.Hash, Secret: [32]byte{1}, Amount: pay.Amount})
				rival := &op.Pay{Key: "rival", Payee: pay.Payee, Hash: pay.Hash, Amount: pay.Amount, Secret: [32]byte{1}, FinalDelta: 200}
				s.hub.ShardOf(pay.Hash[:]).Submit(&group.Call{Request: rival, Reply: func(any) {}})
				s.Run()
				if key != "" {
					require.True(s.t, hasCode(paid(s.machine().Pay(ctx, pay)), op.Conflict))
				}
				s.hub.Crash() // which ends the rival's call
				s.phone.Wire.Reconnect()
				s.wait(time.Second)
				s.phone.Call(&op.CancelInvoice{Hash: pay.Hash})
				s.wait(time.Second)
			}
			require.ErrorContains(s.t, paid(slow.Pay(ctx, pay)), "was not carried out")
			last, err := slow.GetPayment(ctx, &op.GetPayment{Hash: pay.Hash})
			require.NoError(s.t, err)
			require.Equal(s.t, "rival", last.Key)
		})
	}
}

func TestACallThatIsReadAfterAFreezeIsAsOldAsTheFreeze(t *testing.T) {
	start := time.Unix(1_800_000_000, 0)
	a := &arrivals{ran: start}
	require.Equal(t, start.Add(beat), a.earliest(start.Add(beat)))
	now := start.Add(time.Minute)
	for end := now.Add(backlog); now.Before(end); now = now.Add(beat) {
		require.Equal(t, start.Add(beat), a.earliest(now))
	}
	require.Equal(t, now, a.earliest(now))
	require.Equal(t, now, new(arrivals).earliest(now), "a lone machine")
}

func TestExpiredInvoiceIsRefusedUnlessItWasSentInTime(t *testing.T) {
	for _, sent := range []string{"never", "in vain", "in time"} {
		onStage(t, func(s *stage) {
			m, r := s.machine(), &PayInvoice{Key: "k", Invoice: s.invoice(1000, time.Minute)}
			if sent == "in vain" {
				s.phone.Wire.Cut()
			}
			if sent != "never" {
				require.Equal(s.t, sent == "in time", paid(m.PayInvoice(s.t.Context(), r)) == nil)
			}
			s.wait(2 * time.Minute)
			if err := paid(m.PayInvoice(s.t.Context(), r)); sent == "in time" {
				require.NoError(s.t, err)
			} else {
				require.ErrorContains(s.t, err, "invoice: expired")
			}
			m.full = true
			require.True(s.t, hasCode(paid(m.PayInvoice(s.t.Context(), r)), op.NoAnswer), "not knowing is not the same as not sent")
			m.cfg.Params = &chaincfg.MainNetParams
			require.ErrorContains(s.t, paid(m.PayInvoice(s.t.Context(), r)), "invoice: is for another network")
		})
	}
}

func TestAKeysendKeepsItsHashUntilItsKeyIsForgotten(t *testing.T) {
	var hashes []ln.Hash
	for range 2 { // the same seed, with nothing stored
		onStage(t, func(s *stage) {
			send := func(key string) *op.Payment {
				p, err := s.machine().Keysend(s.t.Context(), &Keysend{Key: key, Payee: s.phone.ID, Amount: 1000})
				require.NoError(s.t, paid(p, err))
				return p
			}
			first := send("k")
			s.hub.Crash()
			s.phone.Wire.Reconnect()
			require.Equal(s.t, first.Hash, send("k").Hash)
			require.NotEqual(s.t, first.Hash, send("l").Hash)
			require.NotEqual(s.t, send("").Hash, send("").Hash)
			found, err := s.machine().GetPaymentByKey(s.t.Context(), &op.FindKey{Key: "k"})
			require.NoError(s.t, err)
			require.Equal(s.t, first.Preimage, found.Preimage)
			hashes = append(hashes, first.Hash)
		})
	}
	require.NotEqual(t, hashes[0], hashes[1], "the peer has seen the first preimage")
}

func TestAKeysendThatIsRetriedAfterARecoveryIsNotPaidAgain(t *testing.T) {
	s := newStage(t)
	send := func(key string) (*op.Payment, error) {
		return s.machine().Keysend(t.Context(), &Keysend{Key: key, Payee: s.phone.ID, Amount: 1000})
	}
	s.Fund([]*rig.Node{s.hub}, rig.Coin)
	backup := s.hub.Backup()
	require.NoError(t, paid(send("k")))
	s.hub.RollBack(backup)
	s.hub.Recover()
	s.phone.Crash()
	s.Heal()
	s.Mine(6)
	s.Open(s.hub, rig.Capacity, 0, s.phone.Node)
	for range 2 {
		again, err := send("k")
		require.NoError(t, err)
		require.Equal(t, op.PaymentUnknown, again.Status)
		require.Equal(t, op.OutcomeUnknown, again.Failure.Code)
	}
	require.NoError(t, paid(send("l")))
}

func TestAPayeeOfSeveralShardsRefusesAKeysendThatIsRetriedAfterARecovery(t *testing.T) {
	s := newStage(t)
	payee := s.Node("payee", rig.Options{Hub: true, Shards: 4})
	send := func(key string) error {
		return paid(s.machine().Keysend(t.Context(), &Keysend{Key: key, Payee: payee.ID, Amount: 1000}))
	}
	s.Fund([]*rig.Node{s.hub, payee}, rig.Coin, rig.Coin, rig.Coin)
	s.Open(s.hub, rig.Capacity, 0, payee)
	backup, keys := s.hub.Backup(), []string{"a", "b", "c", "d", "e", "f"}
	for _, key := range keys {
		require.NoError(t, send(key))
	}
	s.hub.RollBack(backup)
	s.hub.Recover()
	payee.Crash()
	s.Heal()
	s.Mine(6)
	s.Open(s.hub, rig.Capacity, 0, payee)
	for _, key := range keys {
		again, err := s.machine().Keysend(t.Context(), &Keysend{Key: key, Payee: payee.ID, Amount: 1000})
		require.NoError(t, err)
		require.Equal(t, op.PaymentUnknown, again.Status)
	}
	require.NoError(t, send("new"))
}

func TestAKeysendThatIsRetriedAcrossARecoveryIsNeverSent(t *testing.T) {
	s := newStage(t)
	send := func(key string) error {
		return paid(s.machine().Keysend(t.Context(), &Keysend{Key: key, Payee: s.phone.ID, Amount: 1000}))
	}
	s.Fund([]*rig.Node{s.hub}, rig.Coin)
	s.hub.RollBack(s.hub.Backup())
	require.True(t, hasCode(send("k"), op.OutcomeUnknown))
	s.hub.Recover()
	s.Heal()
	s.Mine(6)
	s.Open(s.hub, rig.Capacity, 0, s.phone.Node)
	require.True(t, hasCode(send("k"), op.OutcomeUnknown))
	require.NoError(t, send("l"))
}

func TestAKeysendOfFormat5IsNotPaidAgain(t *testing.T) {
	onStage(t, func(s *stage) {
		m, preimage := s.machine(), ln.Preimage(s.hub.Ring.Secret("keysend preimage", []byte("k")))
		require.NoError(s.t, paid(m.Pay(s.t.Context(), &op.Pay{Key: "k", Payee: s.phone.ID, Hash: preimage.Hash(), Amount: 1000, Keysend: &preimage, FinalDelta: 200})))
		again, err := m.Keysend(s.t.Context(), &Keysend{Key: "k", Payee: s.phone.ID, Amount: 1000})
		require.NoError(s.t, err)
		require.Equal(s.t, preimage, again.Preimage)
		found, err := m.GetPaymentByKey(s.t.Context(), &op.FindKey{Key: "k"})
		require.NoError(s.t, err)
		require.Equal(s.t, preimage, found.Preimage)
	})
}

func TestAnInvoicesKeyStandsForWhetherItBuys(t *testing.T) {
	onStage(t, func(s *stage) {
		m, r := s.machine(), &NewInvoice{Key: "k", Amount: 1000}
		first, err := m.CreateInvoice(s.t.Context(), r)
		require.NoError(s.t, err)
		again, err := m.CreateInvoice(s.t.Context(), r)
		require.NoError(s.t, err)
		require.Equal(s.t, first.Hash, again.Hash)
		r.Buy = &Purchase{FeeLimit: 1}
		require.ErrorContains(s.t, errOf(m.CreateInvoice(s.t.Context(), r)), "trust_unconfirmed")
		r.Buy.TrustUnconfirmed = true
		require.True(s.t, hasCode(errOf(m.CreateInvoice(s.t.Context(), r)), op.Conflict))
	})
}

func (s *stage) prunePayments(before time.Time) {
	for _, g := range s.hub.Groups[1:] {
		g.Ask(&op.Prune{Before: before, Table: op.PaymentTable})
	}
}

func TestPruningGoesByWhenAPaymentEnded(t *testing.T) {
	onStage(t, func(s *stage) {
		c, m := keyedCalls()["Keysend"](s), s.machine()
		require.Error(s.t, c.call(m))
		s.wait(time.Minute)
		between := s.Now()
		c.lift()
		require.NoError(s.t, c.call(m))
		s.prunePayments(between)
		require.NoError(s.t, paid(m.GetPaymentByKey(s.t.Context(), &op.FindKey{Key: "k"})))
		s.wait(time.Minute)
		s.prunePayments(s.Now())
		require.ErrorContains(s.t, c.call(m), "pruned")
	})
}

func TestAFinalFailureOutlastsAPruning(t *testing.T) {
	onStage(t, func(s *stage) {
		m, r := s.machine(), &Keysend{Key: "k", Payee: s.phone.ID, Amount: rig.Half.Msat()}
		require.True(s.t, hasCode(paid(m.Keysend(s.t.Context(), r)), op.InsufficientFunds))
		s.phone.Pay(s.phone.Far, rig.Half.Msat()/2)
		s.wait(time.Minute)
		s.prunePayments(s.Now())
		require.True(s.t, hasCode(errOf(m.GetPaymentByKey(s.t.Context(), &op.FindKey{Key: "k"})), op.NotFound))
		require.True(s.t, hasCode(paid(m.Keysend(s.t.Context(), r)), op.InsufficientFunds))
		r.Key = "l"
		require.NoError(s.t, paid(m.Keysend(s.t.Context(), r)))
	})
}

func TestAKeyRefusesAnotherAmountAlsoOnceItsInvoiceHasExpired(t *testing.T) {
	onStage(t, func(s *stage) {
		m, r := s.machine(), &PayInvoice{Key: "k", Invoice: s.invoice(0, time.Minute), Amount: 1000}
		require.NoError(s.t, paid(m.PayInvoice(s.t.Context(), r)))
		s.wait(2 * time.Minute)
		require.NoError(s.t, paid(m.PayInvoice(s.t.Context(), r)))
		r.Amount = 9000
		require.True(s.t, hasCode(paid(m.PayInvoice(s.t.Context(), r)), op.Conflict))
	})
}

func TestACallKeepsTheAgeOfAFreezeHoweverLongItsChecksTake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, frozen := new(Node), time.Now()
		n.arrivals.ran = frozen
		time.Sleep(4 * time.Second)
		ctx := n.Dated(t.Context())
		for range 3 * backlog / beat {
			time.Sleep(beat)
			n.arrivals.earliest(time.Now())
		}
		require.Equal(t, time.Now(), n.arrival(t.Context()), "the freeze is forgotten")
		require.Equal(t, frozen, n.arrival(ctx))
	})
}
