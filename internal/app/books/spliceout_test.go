package books_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
)

const splicedOut ln.Sat = 100_000

// spliceOutUnheard gives a splice-out to the wallet six blocks while the peer is away. It returns how much of it is spendable.
func (h *harbor) spliceOutUnheard(end *rig.End, mode op.SpliceMode, script []byte) (spendable func() ln.Sat) {
	h.order(end.Node, &op.RequestSplice{Key: h.Key(), Channel: end.Alias, Amount: -splicedOut, Script: script, Mode: mode})
	h.order(h.hub, &op.Settle{Key: h.Key()})
	end.Wire.Cut()
	h.mine(6)
	return func() ln.Sat { return splicedOut - rig.Ask[op.Wallet](end.Node, &op.GetWallet{}).Pending }
}

func TestASpliceOutToTheWalletIsPendingUntilItsLock(t *testing.T) {
	for _, mode := range []op.SpliceMode{op.SpliceNow, op.SpliceAuto} {
		for _, by := range []string{"phone", "hub", "phone to its own address"} {
			t.Run(fmt.Sprint(by, " ", mode), func(t *testing.T) {
				h := newHarbor(t, 1)
				end, script := h.phones[0], []byte(nil)
				if by == "hub" {
					end = end.Far
				} else if by != "phone" {
					script = rig.Ask[op.Address](end.Node, &op.NewAddress{}).Script
				}
				spendable := h.spliceOutUnheard(end, mode, script)
				require.Zero(t, spendable())
				end.Crash()
				h.mine(1)
				require.Zero(t, spendable(), "after a restart")

				end.Wire.Connect()
				h.Advance(time.Second)
				require.Equal(t, op.SpliceLocked, end.Splice().Status)
				require.Equal(t, splicedOut, spendable())
				require.Empty(t, end.Control().Keys(keyspace.SpliceOuts))
			})
		}
	}
}

func TestAWithdrawalLeavesASpliceOutThatIsNotLocked(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	spendable := h.spliceOutUnheard(phone, op.SpliceNow, nil)
	h.Mine(2100) // longer than one word from the channel lasts
	require.Equal(t, op.ErrUnlocked, phone.Control().Ask(&op.Withdraw{Key: h.Key(), Script: outside, All: true}))
	free := phone.Wallet().Spendable
	require.IsType(t, &op.Error{}, phone.Control().Ask(&op.Withdraw{Key: h.Key(), Script: outside, Amount: free}), "its fee needs that coin")
	h.order(phone.Node, &op.Withdraw{Key: h.Key(), Script: outside, Amount: free - 5000})
	h.mine(3)
	require.Zero(t, spendable())
	h.export(phone.Node)
}

func TestAForcedCloseFreesASpliceOutThatThePeerNeverLocks(t *testing.T) {
	h := newHarbor(t, 1)
	phone := h.phones[0]
	h.spliceOutUnheard(phone, op.SpliceNow, nil)
	h.order(phone.Node, &op.Close{Channel: phone.Alias, Force: true})
	h.mine(8)
	require.Empty(t, phone.Control().Keys(keyspace.SpliceOuts))
	require.Zero(t, phone.Wallet().Pending)
}
