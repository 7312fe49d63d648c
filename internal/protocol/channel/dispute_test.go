package channel_test

import (
	"strings"
	"testing"
	"time"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

// twoChannels returns alice's ends of two channels on one connection.
func twoChannels(t *testing.T, features lnwire.Features) (w *rig.World, troubled, other *rig.End) {
	w, troubled, _ = rig.Pair(t, rig.Options{Features: features})
	return w, troubled, w.Open(troubled.Node, rig.Capacity, half, troubled.Far.Node)[0]
}

// usesFor pays over a channel every second, redialling as a phone does. It returns how often it had to.
func usesFor(w *rig.World, e *rig.End, d time.Duration) (redials int) {
	w.T.Helper()
	for range d / time.Second {
		for w.Advance(time.Second); !e.Wire.Up(); w.Run() {
			e.Wire.Connect()
			redials++
			w.Must(redials < 20, "the connection is not dropped in a loop")
		}
		e.Pay(e.Far, 1000).Succeeds()
	}
	return redials
}

// spoilSignatures makes one end's commitment signatures bad, on that channel only.
func spoilSignatures(e *rig.End) {
	rig.Edit(e.Out, func(m *lnwire.CommitmentSigned) {
		if m.On == e.On {
			m.Signature[5]++
		}
	})
}

func TestARefusalCostsOtherChannelsNothing(t *testing.T) {
	w, alice, other := twoChannels(t, nil)
	bob := alice.Far
	there, back := alice.Hold(bob, some), bob.Hold(alice, 2*some)
	w.Run()
	// The second is from before the reset, and must not count as a fault after it.
	alice.Out.Inject(add(alice, 7, some), add(alice, 8, some))
	paysBothWays(other)
	rig.Equal(w, "resets", len(rig.Sent[*lnwire.ChannelReset](bob.Out)), 1)
	there.Settle()
	back.Settle()
	there.Succeeds()
	back.Succeeds()
	alice.Agree(0)
	w.Must(alice.Wire.Up() && bob.View().Alarm == "", "one fault costs no connection and raises no alarm")
}

func TestResetsSurviveCrossingAnything(t *testing.T) {
	t.Parallel()
	for name, both := range map[string]bool{"one end": false, "both ends": true} {
		t.Run(name, func(t *testing.T) {
			rig.Sweep(t, 20, func(t *testing.T, n int) bool {
				w, alice, bob := rig.Pair(t, rig.Options{})
				alice.Pay(bob, some)
				bob.Pay(alice, some)
				alice.Request(100_000, op.SpliceNow)
				struck := w.AtMessage(n, func() {
					alice.Out.Slip(&lnwire.UpdateFailHTLC{On: alice.On, HTLC: 9})
					if both {
						bob.Out.Slip(&lnwire.UpdateFailHTLC{On: bob.On, HTLC: 9})
					}
				})
				w.Advance(20 * time.Second)
				w.BeforeMessage = nil
				w.Must(alice.Wire.Up(), "the connection is kept")
				alice.Agree(1)
				rig.Equal(w, "HTLCs", alice.View().HTLCs, 0)
				return *struck
			})
		})
	}
}

func TestALastingDisagreementRaisesAnAlarmAndSparesOtherChannels(t *testing.T) {
	// A peer without resets loses its connection at 0, 0, 30, 90 and 210 s.
	for name, redials := range map[string]int{"current": 0, "released": 5, "standard": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w, alice, other := twoChannels(t, peerKinds[name])
			spoilSignatures(alice)
			p := alice.Pay(alice.Far, some)
			rig.Equal(w, "redials", usesFor(w, other, 4*time.Minute), redials)
			tries := len(rig.Sent[*lnwire.Warning](alice.Far.Out))
			w.Must(tries < 20, "the tries grow rare", tries)
			for _, e := range []*rig.End{alice, alice.Far} {
				v := e.View()
				w.Must(!v.Online && strings.Contains(v.Alarm, "signature"), "the alarm says why it is offline", v.Alarm)
			}

			alice.Out.Release()
			rig.Equal(w, "redials once the fault is gone", usesFor(w, other, 4*time.Minute), 0)
			p.Succeeds()
			alice.Agree(0)
			rig.Equal(w, "alarms", alice.View().Alarm+alice.Far.View().Alarm, "")
		})
	}
}

func TestAChannelThatSitsOutCanBeForceClosed(t *testing.T) {
	w, alice, other := twoChannels(t, nil)
	spoilSignatures(alice)
	alice.Pay(alice.Far, some)
	w.Advance(10 * time.Second)
	alice.Mute = true
	alice.Call(&op.Close{Channel: alice.Alias, Force: true})
	w.Run()
	rig.Equal(w, "the peer's end", alice.Far.View().Status, op.ChannelForceClosing)
	paysBothWays(other)
}

func TestABadOpeningCostsOnlyThatChannel(t *testing.T) {
	w, alice, bob := standardPair(t)
	rig.Edit(alice.Out, func(m *lnwire.FundingCreated) { m.Signature[5]++ })
	call := alice.Call(&op.Open{Key: "k", Channels: []op.NewChannel{{Peer: bob.ID, Capacity: rig.Capacity}}})
	w.Run()
	rig.Equal(w, "code", rig.Answer[op.Error](w, call).Code, op.Rejected)
	paysBothWays(alice)
}

func TestAClosingFeeThatCannotBeAgreedRaisesAnAlarm(t *testing.T) {
	w, alice, other := twoChannels(t, rig.Standard())
	// Bob reads the offer in a dearer market, and his answer would be below her range.
	rig.Edit(alice.Out, func(m *lnwire.ClosingSigned) { m.FeeRange.Min, m.FeeRange.Max = 5000, 6000 })
	alice.Out.HoldAt(lnwire.TypeClosingSigned)
	alice.Call(&op.Close{Channel: alice.Alias})
	w.Run()
	w.Chain.SetFeeRate(10 * market)
	alice.Out.Pass(1)
	rig.Equal(w, "redials", usesFor(w, other, time.Minute), 0)
	for _, e := range []*rig.End{alice, alice.Far} {
		w.Must(strings.Contains(e.View().Alarm, "closing fee"), "the alarm names the fee", e.View().Alarm)
	}
	rig.Equal(w, "the mempool", len(w.Chain.Mempool()), 0)
}

// A released phone warns and hangs up at every offer that it finds too low.
func TestAPeerThatHangsUpOverAClosingFeeIsSeldomAsked(t *testing.T) {
	w, alice, other := twoChannels(t, peerKinds["released"])
	rig.Replace(alice.Out, func(*lnwire.ClosingSigned) []lnwire.Message {
		alice.Far.Out.Slip(&lnwire.Warning{On: alice.On, Data: []byte("we accept a closing fee from 1348 sat")})
		alice.Wire.Cut()
		return nil
	})
	alice.Call(&op.Close{Channel: alice.Alias})
	rig.Equal(w, "redials", usesFor(w, other, time.Minute), 3)
	w.Must(strings.Contains(alice.View().Alarm, "1348 sat"), "the alarm quotes the peer", alice.View().Alarm)
}
