package channel_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"

	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/protocol/channel"
)

// closingAtUpgrade has the victim sign a close that reaches no miner, and then restart with the record that an earlier release kept.
// Before that the peer goes back to its disk from before the close, and does what pay says. That release took such a payment.
func closingAtUpgrade(t *testing.T, answered bool, pay func(from, to *rig.End)) (w *rig.World, victim *rig.End, signed *wire.MsgTx) {
	t.Helper()
	w, victim, peer := standardPair(t)
	disk := peer.Backup()
	victim.Mute, peer.Mute = true, true
	if !answered {
		peer.Out.HoldAt(lnwire.TypeClosingSigned)
	}
	peer.Call(&op.Close{Channel: peer.Alias})
	w.Run()
	signed = peer.Broadcast[len(peer.Broadcast)-1]

	peer.Restore(disk)
	var kept *channel.Channel
	victim.Tamper(func(c *channel.Channel) {
		kept = cmp.Or(kept, new(*c))
		c.Closing.Wanted, c.Closing.LocalScript = false, nil
	})
	w.Heal()
	pay(peer, victim)
	w.Run()
	peer.Stop()
	victim.Tamper(func(c *channel.Channel) {
		c.Closing = kept.Closing
		c.Closing.Guarded, c.Closing.Fee, c.Closing.SignedAt, c.Closing.Agreed = false, 0, 0, [32]byte{}
	})
	return w, victim, signed
}

func paySome(from, to *rig.End) { from.Pay(to, some).Succeeds() }

func isMined(w *rig.World, tx *wire.MsgTx) bool {
	record, _ := w.Chain.Lookup(tx.TxHash())
	return record.Height != 0
}

func TestACloseThatLacksAPaymentOfAnEarlierReleaseIsOutbid(t *testing.T) {
	for name, pay := range map[string]func(from, to *rig.End){"paid": paySome, "held": func(from, to *rig.End) { from.Hold(to, some) }} {
		for _, answered := range []bool{true, false} {
			for _, alone := range []bool{true, false} {
				if name == "held" && alone && !answered {
					continue // it cannot be told from an old disk until the payment is settled
				}
				t.Run(fmt.Sprint(name, ",answered=", answered, ",alone=", alone), func(t *testing.T) {
					t.Parallel()
					w, victim, stale := closingAtUpgrade(t, answered, pay)
					victim.SetAlone(alone)
					victim.Crash()
					w.Advance(time.Hour)
					victim.Mute = false
					w.Must(w.Chain.Submit(stale) == nil, "the close is published")
					w.Advance(20 * time.Second)
					w.Mine(3)
					record, _ := w.Chain.Lookup(victim.View().ClosingTx)
					w.Must(record.Height != 0 && !isMined(w, stale), "the commitment is mined in its place", victim.View())
				})
			}
		}
	}
}

func TestASoundCloseOfAnEarlierReleaseIsLeftAlone(t *testing.T) {
	for _, answered := range []bool{true, false} {
		t.Run(fmt.Sprint(answered), func(t *testing.T) {
			t.Parallel()
			w, victim, signed := closingAtUpgrade(t, answered, func(_, _ *rig.End) {})
			victim.Mute = false
			pass(w, 10)
			w.Must(isMined(w, signed) || w.Chain.Submit(signed) == nil, "the close is published")
			w.Advance(time.Minute)
			w.Mine(3)
			w.Must(isMined(w, signed), "it is mined", victim.View())
		})
	}
}

func TestOpenBugACloseThatLacksAPaymentOfAnEarlierReleaseIsMinedUnseen(t *testing.T) {
	t.Parallel()
	w, victim, stale := closingAtUpgrade(t, false, paySome)
	victim.Mute = false
	pass(w, 10)
	taken := w.Chain.Force(stale) == nil
	w.Mine(1)
	openbugs.Expect(t, "closes-0", !taken || !isMined(w, stale), "the close that is mined has the payment")
}
