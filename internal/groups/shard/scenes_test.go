package shard_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/bolt/onion"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/groups/shard/liquidity"
	"harborlane.example/spliced/internal/lab/rig"
)

// This file plays one table of scenes for every kind of payment, so that none has its own idea of room or of waiting.

// paymentKind is who pays, and what the request names.
type paymentKind struct {
	byHub, splits bool
	// address completes a request for the payee's ways.
	address func(s *stage, pay *op.Pay, preimage *ln.Preimage)
}

var paymentKinds = map[string]paymentKind{
	"forward":       {splits: true, address: (*stage).byInvoice},
	"own payment":   {splits: true, address: (*stage).byInvoice, byHub: true},
	"keysend":       {address: (*stage).byKeysend},
	"hub's keysend": {address: (*stage).byKeysend, byHub: true},
	"offer":         {splits: true, address: (*stage).byOffer},
	"hub's offer":   {splits: true, address: (*stage).byOffer, byHub: true},
	"address":       {splits: true, address: (*stage).byAddress},
	"no amount":     {splits: true, address: (*stage).byAnyAmount},
	"hub's address": {splits: true, address: (*stage).byAddress, byHub: true},
}

// stage is a hub that sells room and relays, a payer that dials it, and a payee on another of its shards.
type stage struct {
	*rig.World
	paymentKind
	hub          *rig.Node
	payer, payee *rig.End
	// second is the payee's other channel, if it has one.
	second *rig.End
}

// needsBoth is more than either of the payee's channels can receive.
const needsBoth ln.Msat = 1_200_000_000

func newStage(t *testing.T, kind paymentKind, channels int) *stage {
	s := &stage{paymentKind: kind}
	s.World, s.hub, s.payer, s.payee = apartOn(t, rig.Options{
		Shards: 2, HoldFor: holdFor, Trampoline: ln.Policy{BaseFee: 2000, FeePPM: 1000, ExpiryDelta: 576},
		Sell: &lsps.Terms{MinFee: openingFee, FeePPM: 10_000, MaxPayment: 2 * needsBoth, Spare: 200_000, MaxUnpaid: 10},
	})
	if channels > 1 {
		s.second = s.Open(s.hub, rig.Capacity, rig.Half.Msat(), s.payee.Node, s.payer.Node)[0].Far
	}
	rig.Ask[op.Done](s.payer.Node, &op.Connect{Peer: s.hub.ID, Addrs: []string{rig.Machine}})
	s.payee.Groups[1].Call(&op.SetReceiving{Policy: op.Receiving{Hub: s.hub.ID, FeeLimit: needsBoth}})
	s.Run()
	return s
}

func (s *stage) request(amount ln.Msat) *op.Pay {
	key := s.Key()
	preimage := ln.Preimage(sha256.Sum256([]byte(key)))
	pay := &op.Pay{Key: key, Payee: s.payee.ID, Hash: preimage.Hash(), Amount: amount, FinalDelta: 200, MultiPart: s.splits}
	s.address(s, pay, &preimage)
	return pay
}

func (s *stage) byInvoice(pay *op.Pay, preimage *ln.Preimage) {
	rig.Ask[op.Invoice](s.payee.Node, &op.AddInvoice{Hash: pay.Hash, Preimage: preimage, Amount: pay.Amount})
	pay.Hints = op.HintsTo(s.payee.Channels())
}

func (s *stage) byKeysend(pay *op.Pay, preimage *ln.Preimage) {
	if pay.Keysend = preimage; !s.byHub {
		pay.Hints = op.HintsTo(s.payee.Channels())
	}
}

// byPolicy adds an invoice that may buy room, and returns the standing order that an offer or an address would name.
func (s *stage) byPolicy(add *op.AddInvoice) ln.Hop {
	add.Expires = s.Now().Add(time.Hour)
	add.FollowPolicy(s.payee.Groups[1].Ask(&op.GetReceiving{}).(*op.Receiving))
	rig.Ask[op.Invoice](s.payee.Node, add)
	call := s.payee.Groups[1].Call(&op.PlaceStandingOrder{Peer: s.hub.ID, Amount: add.Amount, Until: add.Expires})
	s.Run()
	return rig.Answer[op.ChannelOrder](s.World, call).Hint
}

func (s *stage) byAddress(pay *op.Pay, preimage *ln.Preimage) {
	pay.Hints = liquidity.HintsTo(s.byPolicy(&op.AddInvoice{Hash: pay.Hash, Preimage: preimage, Amount: pay.Amount}))
}

func (s *stage) byAnyAmount(pay *op.Pay, preimage *ln.Preimage) {
	pay.Hints = liquidity.HintsTo(s.byPolicy(&op.AddInvoice{Hash: pay.Hash, Preimage: preimage}))
}

func (s *stage) byOffer(pay *op.Pay, preimage *ln.Preimage) {
	pathID := []byte(pay.Key)
	hints := liquidity.HintsTo(s.byPolicy(&op.AddInvoice{Hash: pay.Hash, Preimage: preimage, Amount: pay.Amount, Secret: onion.PathSecret(pathID)}))
	ways := op.InParts(s.payee.Channels(), s.hub.ID, pay.Amount)
	if ways == nil {
		ways = []op.Channel{{Receivable: ln.MaxMoney.Msat()}}
	}
	for i, way := range ways {
		hint := hints[i][0]
		hub, own := onion.HopData{Channel: &hint.Channel, Next: &s.payee.ID, Relay: &hint.Policy}, onion.HopData{PathID: pathID}
		path, err := onion.Blind(curve.NewBatch(), curve.Scalar{7, byte(i)}, []onion.Hop{{Node: s.hub.ID, Payload: hub.Encode()}, {Node: s.payee.ID, Payload: own.Encode()}})
		require.NoError(s.T, err)
		terms := hint.Policy
		terms.ExpiryDelta += 200
		pay.Paths = append(pay.Paths, ln.PaymentPath{Path: path, Policy: terms, MinHTLC: 1, MaxHTLC: way.Receivable})
	}
	pay.Payee, pay.FinalDelta = ln.NodeID{}, 0
}

func (s *stage) begin(pay *op.Pay) *grouptest.Call {
	if s.byHub {
		return s.hub.Call(new(*pay))
	}
	return s.payer.Call(new(*pay))
}

// ends returns the failure of a payment that must end within some time, or nil.
func (s *stage) ends(call *grouptest.Call, within time.Duration) *op.Error {
	s.T.Helper()
	s.Advance(within)
	require.NotNil(s.T, call.Answer, "the payment has not ended")
	return rig.Answer[op.Payment](s.World, call).Failure
}

func (s *stage) mayBeRetried(failure *op.Error) {
	s.T.Helper()
	require.NotNil(s.T, failure)
	require.True(s.T, failure.Code.Retryable(), "%s: %v", failure.Code, failure)
}

func (s *stage) owned() (sum ln.Msat) {
	for _, c := range s.payee.Channels() {
		sum += c.Local
	}
	return sum
}

// pause has a splice keep one of the payee's channels paused until resume is called.
func (s *stage) pause() (resume func()) {
	var withheld []lnwire.Message
	rig.Replace(s.payee.Out, func(m *lnwire.SpliceInit) []lnwire.Message {
		if withheld = append(withheld, m); len(withheld) > 1 {
			return withheld[1:]
		}
		return nil
	})
	s.payee.Request(20_000, op.SpliceNow)
	s.Run()
	require.True(s.T, s.payee.Far.View().Paused)
	return func() { s.payee.Out.Inject(withheld[0]) }
}

// unsigned begins a payment that the hub cannot sign to the payee, since it lacks a revocation.
func (s *stage) unsigned(pay *op.Pay) *grouptest.Call {
	s.payee.Out.HoldAt(lnwire.TypeRevokeAndAck)
	s.payee.Far.Pay(s.payee, earlier)
	s.Run()
	call := s.begin(pay)
	s.Run()
	require.Equal(s.T, 2, s.payee.Far.View().HTLCs)
	return call
}

// earlier is what unsigned pays first.
const earlier ln.Msat = 7000

// failover replaces the leader of the payee's shard. A caller of the hub repeats its call.
func (s *stage) failover(call *grouptest.Call, pay *op.Pay) *grouptest.Call {
	s.hub.Failover(s.payee.Far.Shard())
	s.Run()
	if s.byHub {
		return s.begin(pay)
	}
	return call
}

// scene plays a payment of an amount, and must end with it paid.
type scene struct {
	channels int
	amount   ln.Msat
	// ofPhone says that it is about the payer's own channels.
	ofPhone bool
	// besides is what the payee gets from others.
	besides ln.Msat
	play    func(*stage, *op.Pay)
}

func paidAtOnce(s *stage, pay *op.Pay) { require.Nil(s.T, s.ends(s.begin(pay), time.Second)) }

func payeeWakes(s *stage, pay *op.Pay) {
	s.payee.Wire.Cut()
	call := s.begin(pay)
	s.Advance(holdFor / 2)
	s.payee.Wire.Connect()
	require.Nil(s.T, s.ends(call, 2*time.Second))
}

func payeeSleeps(s *stage, pay *op.Pay) {
	s.payee.Wire.Cut()
	for range 2 { // A retry waits again.
		call := s.begin(pay)
		s.Advance(time.Second)
		woken := len(rig.Events[op.Wake](s.hub))
		require.NotZero(s.T, woken)
		s.Advance(holdFor - 2*time.Second)
		require.Nil(s.T, call.Answer, "it is held")
		s.mayBeRetried(s.ends(call, 3*time.Second))
		require.Len(s.T, rig.Events[op.Wake](s.hub), woken, "the end of a wait wakes nobody")
	}
	s.payee.Wire.Connect()
	paidAtOnce(s, pay)
}

func failoverWhileHeld(s *stage, pay *op.Pay) {
	s.payee.Wire.Cut()
	call := s.begin(pay)
	s.Advance(time.Second)
	call = s.failover(call, pay)
	s.Advance(3 * time.Second)
	s.Heal()
	require.Nil(s.T, s.ends(call, 3*time.Second))
}

// pauseOfASecond either has the payment wait, or refuses it at once with nothing left in flight.
func pauseOfASecond(s *stage, pay *op.Pay) {
	resume := s.pause()
	call := s.begin(pay)
	s.Advance(time.Second)
	refused := call.Answer != nil
	resume()
	if failure := s.ends(call, 3*time.Second); refused && failure != nil {
		s.mayBeRetried(failure)
		paidAtOnce(s, pay)
	} else {
		require.Nil(s.T, failure)
	}
}

func justAfterStart(s *stage, pay *op.Pay) {
	s.payer.Crash()
	call := s.begin(pay)
	s.Advance(2 * time.Second)
	s.payer.Wire.Connect()
	require.Nil(s.T, s.ends(call, 2*time.Second))
}

var scenes = map[string]scene{
	"the payee wakes":                       {amount: some, play: payeeWakes},
	"the payee sleeps":                      {amount: some, play: payeeSleeps},
	"the payee of two channels sleeps":      {amount: some, channels: 2, play: payeeSleeps},
	"a failover while it is held":           {amount: some, play: failoverWhileHeld},
	"a pause":                               {amount: some, play: pauseOfASecond},
	"a pause of one of two channels":        {amount: some, channels: 2, play: pauseOfASecond},
	"just after the start":                  {amount: some, ofPhone: true, play: justAfterStart},
	"in parts":                              {amount: needsBoth, channels: 2, play: paidAtOnce},
	"in parts, the payee wakes":             {amount: needsBoth, channels: 2, play: payeeWakes},
	"in parts, the payee sleeps":            {amount: needsBoth, channels: 2, play: payeeSleeps},
	"in parts, a failover while it is held": {amount: needsBoth, channels: 2, play: failoverWhileHeld},
	"in parts, a pause":                     {amount: needsBoth, channels: 2, play: pauseOfASecond},
	"in parts, just after the start":        {amount: needsBoth, channels: 2, ofPhone: true, play: justAfterStart},
	"the link drops before it is signed": {amount: some, besides: earlier, play: func(s *stage, pay *op.Pay) {
		call := s.unsigned(pay)
		s.payee.Wire.Cut()
		s.Advance(3 * time.Second)
		s.Heal()
		require.Nil(s.T, s.ends(call, 2*time.Second))
	}},
	"the link drops before it is signed, for long": {amount: some, besides: earlier, play: func(s *stage, pay *op.Pay) {
		call := s.unsigned(pay)
		s.payee.Wire.Cut()
		s.mayBeRetried(s.ends(call, holdFor+time.Second))
		call = s.begin(pay)
		s.Advance(3 * time.Second)
		s.Heal()
		require.Nil(s.T, s.ends(call, 2*time.Second), "a retry waits again")
	}},
	"a failover before it is signed": {amount: some, besides: earlier, play: func(s *stage, pay *op.Pay) {
		call := s.unsigned(pay)
		s.hub.Failover(s.payee.Far.Shard())
		s.Advance(time.Second)
		if s.byHub {
			require.Equal(s.T, op.PaymentPending, s.hub.ShardOf(pay.Hash[:]).Ask(&op.GetPayment{Hash: pay.Hash}).(*op.Payment).Status)
			call = s.begin(pay)
		}
		s.Heal()
		require.Nil(s.T, s.ends(call, 3*time.Second))
	}},
	"the hub is slow to tell of an earlier failure": {amount: half / 2, ofPhone: true, play: func(s *stage, pay *op.Pay) {
		held := s.payer.Hold(s.payee, half*8/10)
		s.Run()
		s.payer.Wire.Cut()
		held.Cancel()
		s.Advance(time.Second)
		startSlowly(s.World, s.payer, &lnwire.UpdateFailHTLC{})
		s.mayBeRetried(s.ends(s.begin(pay), 6*time.Second))
		s.Heal()
		paidAtOnce(s, pay)
	}},
}

func TestEveryKindOfPaymentMeetsEachSceneAlike(t *testing.T) {
	t.Parallel()
	for name, scene := range scenes {
		for kindName, kind := range paymentKinds {
			if scene.ofPhone && kind.byHub || scene.amount == needsBoth && !kind.splits {
				continue
			}
			t.Run(name+"/"+kindName, func(t *testing.T) {
				t.Parallel()
				s := newStage(t, kind, scene.channels)
				before := s.owned()
				scene.play(s, s.request(scene.amount))
				s.Advance(5 * time.Second)
				require.Equal(t, scene.amount+scene.besides, s.owned()-before, "the payee is paid once, and buys no room")
				require.Empty(t, s.payee.Far.Shard().Keys(keyspace.Parked))
			})
		}
	}
}
