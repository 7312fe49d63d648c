package shard_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/rig"
)

// FuzzPeer plays a script on the connection between a hub and a phone. The script begins real
// business, stops it after any number of messages, and then forges, changes, replays, drops and
// reorders messages in either direction. Each node also has a channel that nobody tampers with.
func FuzzPeer(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 2))
	for business := range len(businesses) {
		for _, messages := range []byte{1, 7} {
			script := []byte{begin, 0, byte(business), 1, flow, 0, messages}
			for range 40 {
				script = append(script, byte(random.Uint32()))
			}
			f.Add(script)
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		m := newMeddler(t, script[:min(len(script), 400)])
		for len(m.script) > 0 {
			m.move()
		}
		m.check()
		m.Heal()
		m.Advance(time.Minute)
		m.Mine(3)
		m.Advance(time.Minute)
		for _, e := range m.honest {
			e.Pay(e.Far, some).Succeeds()
			e.Far.Pay(e, some).Succeeds()
			e.Wire.Civil()
			e.Safe()
		}
		for _, e := range m.ends {
			e.Crash()
		}
		m.check()
	})
}

type meddler struct {
	*rig.World
	script []byte
	// ends are the phone's and the hub's, of the channel whose connection is tampered with.
	ends   [2]*rig.End
	honest [2]*rig.End
	held   []*rig.Payment
}

func newMeddler(t *testing.T, script []byte) *meddler {
	t.Helper()
	w, _, phones := rig.Star(t, 1, 2, rig.Options{})
	p := phones[0]
	m := &meddler{World: w, script: script, ends: [2]*rig.End{p, p.Far}}
	m.honest = [2]*rig.End{phones[1], w.Open(p.Node, rig.Capacity, half, w.Node("friend", rig.Options{}))[0]}
	p.Wire.Reconnect()
	m.flow(100)
	return m
}

// next takes a number below n from the script.
func (m *meddler) next(n int) int {
	if len(m.script) == 0 {
		return 0
	}
	b := m.script[0]
	m.script = m.script[1:]
	return int(b) % n
}

func pick[T any](m *meddler, from ...T) T { return from[m.next(len(from))] }

// flow lets up to n messages cross, and holds the rest.
func (m *meddler) flow(n int) {
	m.BeforeMessage = func(p *rig.Packet) {
		if !slices.ContainsFunc(m.ends[:], func(e *rig.End) bool { return p.From == e.Node && p.To == e.Far.Node }) {
			return
		}
		if n--; n < 0 {
			m.hold()
		}
	}
	m.ends[0].Out.Release()
	m.ends[1].Out.Release()
	m.Run()
	m.BeforeMessage = nil
	m.hold()
}

func (m *meddler) hold() {
	m.ends[0].Out.Hold()
	m.ends[1].Out.Hold()
}

var businesses = []func(*meddler, *rig.End){
	func(m *meddler, e *rig.End) {
		e.Call(&op.Open{Key: m.Key(), Channels: []op.NewChannel{{Peer: e.Far.ID, Capacity: rig.Half, Push: pick(m, 0, some)}}})
	},
	func(m *meddler, e *rig.End) { e.Pay(e.Far, pick(m, 1000, some, half*3/4)) },
	func(m *meddler, e *rig.End) { m.held = append(m.held, e.Hold(e.Far, pick(m, 1000, some, half*3/4))) },
	func(m *meddler, e *rig.End) { m.request(e, op.SpliceNow) },
	func(m *meddler, e *rig.End) {
		m.request(e, op.SpliceAuto)
		m.request(m.honest[0], op.SpliceAuto)
		m.flow(2)
		m.ends[1].Call(&op.Settle{Key: m.Key()})
		m.Advance(400 * time.Millisecond)
	},
	func(m *meddler, e *rig.End) { e.Call(&op.Close{Channel: e.Alias, Force: m.next(8) == 7}) },
	func(m *meddler, e *rig.End) {
		rate := ln.FeeRate(2000 * (1 + m.next(4)))
		e.Call(&op.BumpSplice{Channel: e.Alias, FeeRate: rate})
		e.Call(&op.BumpSettlement{ID: 1, FeeRate: rate})
	},
	func(m *meddler, e *rig.End) {
		e.Call(&op.CancelSplice{Channel: e.Alias})
		m.request(e, pick(m, op.SpliceAuto, op.SpliceNow, op.SpliceJoin))
	},
	func(m *meddler, _ *rig.End) {
		for _, p := range m.held {
			pick(m, p.Settle, p.Cancel)()
		}
		m.held = nil
	},
}

func (m *meddler) request(e *rig.End, mode op.SpliceMode) {
	e.Call(&op.RequestSplice{Key: m.Key(), Channel: e.Alias, Amount: pick[ln.Sat](m, -200_000, 300_000, -950_000), Mode: mode})
}

// The moves of a script. Each is followed by the end that makes it, and then by its own choices.
const (
	begin = iota
	flow
	forge
	change
	replay
	drop
	swap
	wait
	mine
	reconnect
	crash
	moves
)

func (m *meddler) move() {
	move, e := m.next(moves), pick(m, m.ends[:]...)
	switch move {
	case begin:
		pick(m, businesses...)(m, e)
	case flow:
		m.flow(m.next(32))
	case wait:
		m.Advance(pick(m, 100*time.Millisecond, time.Second, 4*time.Second, 35*time.Second))
	case mine:
		m.Mine(1 + m.next(3))
	case crash:
		e.Crash()
		for _, end := range append(m.honest[:], e) {
			end.Wire.Connect()
		}
	case reconnect:
		e.Wire.Cut()
		e.Wire.Connect()
		m.flow(m.next(8))
	default:
		m.tamper(move, e)
	}
	m.Run()
}

// tamper works on the head of what e is sending, and delivers the result.
func (m *meddler) tamper(move int, e *rig.End) {
	if !e.Wire.Up() {
		e.Wire.Connect()
		m.flow(4)
	}
	queue := e.Out.Take()
	switch {
	case move == forge:
		forged := reflect.New(reflect.TypeOf(pick(m, kinds...)).Elem())
		m.fill(forged.Elem())
		queue = slices.Insert(queue, 0, forged.Interface().(lnwire.Message))
	case move == replay:
		queue = slices.Insert(queue, 0, e.Wire.Sent[len(e.Wire.Sent)-1-m.next(len(e.Wire.Sent))].Message)
	case len(queue) == 0:
	case move == change:
		queue[0] = m.Recode(queue[0])
		fields := reflect.ValueOf(queue[0]).Elem()
		m.fill(fields.Field(m.next(fields.NumField())))
	case move == drop:
		queue = queue[1:]
	default:
		i := m.next(len(queue))
		queue[0], queue[i] = queue[i], queue[0]
	}
	e.Out.Inject(slices.DeleteFunc(queue, func(message lnwire.Message) bool {
		data := lnwire.Encode(nil, message)
		_, err := lnwire.Decode(data)
		return err != nil || len(data) > lnwire.MaxSize
	})...)
	e.Out.Release()
	first := true
	m.BeforeMessage = func(p *rig.Packet) {
		if p.From == e.Node && p.To == e.Far.Node {
			if !first {
				m.hold()
			}
			first = false
		}
	}
	m.Run()
	m.BeforeMessage = nil
	m.hold()
}

var kinds = []lnwire.Message{
	&lnwire.OpenChannel{}, &lnwire.AcceptChannel{}, &lnwire.FundingCreated{}, &lnwire.FundingSigned{}, &lnwire.ChannelReady{},
	&lnwire.UpdateAddHTLC{}, &lnwire.UpdateFulfillHTLC{}, &lnwire.UpdateFailHTLC{}, &lnwire.UpdateFailMalformedHTLC{},
	&lnwire.UpdateFee{}, &lnwire.StartBatch{}, &lnwire.CommitmentSigned{}, &lnwire.RevokeAndAck{}, &lnwire.ChannelReestablish{},
	&lnwire.Stfu{}, &lnwire.SpliceInit{}, &lnwire.SpliceAck{}, &lnwire.SpliceLocked{}, &lnwire.TxAddInput{}, &lnwire.TxAddOutput{},
	&lnwire.TxRemoveInput{}, &lnwire.TxRemoveOutput{}, &lnwire.TxComplete{}, &lnwire.TxSignatures{}, &lnwire.TxInitRBF{},
	&lnwire.TxAckRBF{}, &lnwire.TxAbort{}, &lnwire.SpliceRequest{}, &lnwire.SpliceCancel{}, &lnwire.RollCall{}, &lnwire.RollAnswer{},
	&lnwire.RollEnd{}, &lnwire.Draft{}, &lnwire.DraftAck{}, &lnwire.AttemptStart{}, &lnwire.AttemptQuiet{}, &lnwire.AttemptSigned{},
	&lnwire.AttemptAbort{}, &lnwire.AskSignatures{}, &lnwire.CandidateSent{}, &lnwire.CandidateDead{},
	&lnwire.Shutdown{}, &lnwire.ClosingSigned{}, &lnwire.ChannelUpdate{}, &lnwire.Error{}, &lnwire.Warning{}, &lnwire.ChannelReset{},
}

// fill gives v a value. Ids, keys, signatures and byte strings come from real traffic, since random
// ones would be refused at the first check.
func (m *meddler) fill(v reflect.Value) {
	switch v.Interface().(type) {
	case lnwire.Extension:
		return
	case ln.ChannelID, chainhash.Hash, curve.Point, curve.Signature, curve.Scalar, []byte, lnwire.Features:
		if seen := m.seen(v.Type()); len(seen) > 0 {
			v.Set(seen[len(seen)-1-m.next(len(seen))])
		}
		return
	}
	switch kind := v.Kind(); {
	case kind == reflect.Struct:
		for i := range v.NumField() {
			m.fill(v.Field(i))
		}
		if add, ok := v.Addr().Interface().(*lnwire.UpdateAddHTLC); ok {
			add.Onion = make([]byte, lnwire.OnionSize)
		}
	case kind == reflect.Pointer:
		if v.SetZero(); m.next(2) == 0 {
			v.Set(reflect.New(v.Type().Elem()))
			m.fill(v.Elem())
		}
	case kind == reflect.Slice:
		n := m.next(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			m.fill(v.Index(i))
		}
	case kind == reflect.Bool:
		v.SetBool(m.next(2) == 0)
	case v.CanInt():
		v.SetInt(pick(m, v.Int()+1, v.Int()-1, 0, 1250, -300_000, 300_000, int64(some), int64(half), int64(ln.MaxMoney), -int64(ln.MaxMoney)))
	case v.CanUint():
		v.SetUint(pick(m, v.Uint()+1, v.Uint()-1, 0, 2, 3, 4, uint64(lnwire.TypeCommitmentSigned), 500, math.MaxUint32-2, math.MaxUint64))
	}
}

// seen lists the values of one type in the messages that the two nodes have sent, oldest first.
func (m *meddler) seen(kind reflect.Type) (values []reflect.Value) {
	var walk func(reflect.Value)
	walk = func(v reflect.Value) {
		switch {
		case v.Type() == kind:
			if len(values) == 0 || !reflect.DeepEqual(values[len(values)-1].Interface(), v.Interface()) {
				values = append(values, v)
			}
		case v.Kind() == reflect.Pointer && !v.IsNil():
			walk(v.Elem())
		case v.Kind() == reflect.Struct:
			for i := range v.NumField() {
				walk(v.Field(i))
			}
		}
	}
	for _, p := range m.ends[0].Wire.Sent {
		walk(reflect.ValueOf(p.Message))
	}
	return values
}

// check runs the scripts of the stored commitments, and looks for one on each candidate that can confirm.
func (m *meddler) check() {
	m.Run()
	open := 0
	for _, e := range m.ends {
		v := e.View()
		if v.Status != op.ChannelOpen {
			continue
		}
		open++
		active := e.Active()
		m.Must(active[0] == v.Funding.Hash && v.Local >= 0 && v.Remote >= 0, e.Name+" holds a commitment on its funding", v)
		for _, k := range v.Candidates {
			m.Must(!k.Signed || k.Dead || slices.Contains(active, k.Funding.Hash), e.Name+" holds a commitment on what it has signed", v)
		}
	}
	if open == len(m.ends) {
		m.ends[0].Safe()
	}
}
