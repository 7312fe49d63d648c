package shard_test

import (
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/bolt/lsps"
	"harborlane.example/spliced/internal/chain/chaintest"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/op"
	"harborlane.example/spliced/internal/lab/rig"
	"harborlane.example/spliced/internal/money/risk"
)

const largestFirst ln.Msat = 500_000_000

// roomy has so many places that only money bounds the unpaid channels.
func roomy(terms *lsps.Terms) { terms.MaxUnpaid = 480 }

// keep withdraws all of the hub's coins but about that much, and returns what is left.
func (m *market) keep(amount ln.Sat) ln.Sat {
	rig.Ask[op.Withdrawn](m.hub, &op.Withdraw{Key: m.Key(), Script: chaintest.Anyone, Amount: m.hub.Wallet().Spendable - amount})
	m.Mine(3)
	return m.hub.Wallet().Spendable
}

// payers opens channels to more nodes that can pay.
func (m *market) payers(n int) (nodes []*rig.Node) {
	for range n {
		nodes = append(nodes, m.Node(m.Key(), rig.Options{}))
	}
	m.Open(m.hub, rig.Capacity, rig.Half.Msat(), nodes...)
	return nodes
}

// refuse sends first payments at once, to as many new phones that will not take them.
func (m *market) refuse(from *rig.Node, n int, amount ln.Msat) {
	var pays []*op.Pay
	for range n {
		m.join(m.Key())
		pay := m.invoice(amount)
		m.spoil(pay)
		pays = append(pays, pay)
	}
	for _, pay := range pays {
		from.Call(pay)
	}
	m.Advance(3 * time.Second)
}

func (m *market) tied() (sum ln.Sat) {
	for _, c := range m.sold() {
		if c.Owed > 0 && c.Status != op.ChannelClosed {
			sum += c.Capacity
		}
	}
	return sum
}

func (m *market) welcomes(from *rig.Node) bool {
	m.join(m.Key())
	return m.pay(from, m.invoice(firstAmount), 3*time.Second).Status == op.PaymentSucceeded
}

func TestAStrangerKeepsNoOtherPayersNewUsersOut(t *testing.T) {
	m := newMarket(t)
	honest := m.payers(1)[0]
	m.refuse(m.payer.Node, 30, firstAmount)
	m.hub.Failover(m.hub.Control())
	m.refuse(m.payer.Node, 10, firstAmount)
	for _, payer := range []*rig.Node{honest, honest, m.hub} {
		require.True(t, m.welcomes(payer))
	}
	m.Advance(90 * time.Second)
	require.True(t, slices.ContainsFunc(rig.Events[op.Shortfall](m.hub), func(e *op.Shortfall) bool { return e.Amount == firstAmount }), "the operator is told")
}

func TestUnpaidChannelsHoldOnlyAShareOfTheWallet(t *testing.T) {
	const one ln.Sat = 744_000
	m := newMarket(t, roomy)
	strangers := m.payers(8)
	funds := m.keep(12_000_000)
	for range 4 {
		m.refuse(m.payer.Node, 2, largestFirst)
	}
	require.InDelta(t, int(funds/8+one/2), int(m.tied()), float64(one/2), "one payer's channel")
	require.True(t, m.welcomes(m.hub))
	funds -= m.phone.Channels()[0].Capacity

	m.hub.Crash()
	m.Heal()
	for _, stranger := range strangers {
		m.refuse(stranger, 1, largestFirst)
	}
	require.InDelta(t, int(funds/4+one/2), int(m.tied()), float64(one/2), "many")

	m.Advance(90 * time.Second)
	m.Mine(260)
	require.Empty(t, m.hub.Control().Keys("Ou"), "closed ones count no longer")
	require.True(t, m.welcomes(m.payer.Node))
}

func TestNewUsersOfOnePayerTakeTurnsAtASmallWallet(t *testing.T) {
	m := newMarket(t, roomy)
	m.keep(4_000_000)
	var pays []*op.Pay
	for range 8 {
		m.join(m.Key())
		pays = append(pays, m.invoice(firstAmount))
	}
	var calls []*grouptest.Call
	for _, pay := range pays {
		calls = append(calls, m.payer.Call(pay))
	}
	m.Advance(time.Minute)
	for _, call := range calls {
		require.Equal(t, op.PaymentSucceeded, rig.Answer[op.Payment](m.World, call).Status)
	}
	require.Empty(t, m.hub.Control().Keys("Ou"))
}

func TestUnpaidChannelsThatAreNotOnRecordAreCountedAtAStart(t *testing.T) {
	m := newMarket(t, func(terms *lsps.Terms) { terms.MaxUnpaid = 2 })
	m.refuse(m.payer.Node, 2, firstAmount)
	control := m.hub.Control()
	for _, key := range control.Keys("Ou") {
		control.Env().Delete([]byte(key))
	}
	control.Step()
	control.Commit()
	m.hub.Crash()
	m.Heal()
	m.refuse(m.hub, 2, firstAmount)
	require.Len(t, m.sold(), 2)
}

func TestOnePayersLargeChannelsKeepNoOtherPayerOut(t *testing.T) {
	for funds, amounts := range map[ln.Sat][]ln.Msat{2_000_000: {largestFirst}, 4_000_000: {firstAmount, largestFirst}} {
		m := newMarket(t, roomy)
		m.keep(funds)
		for _, amount := range amounts {
			m.refuse(m.payer.Node, 1, amount)
		}
		require.Greater(t, m.tied(), funds/4)
		require.True(t, m.welcomes(m.hub))
	}
}

func TestAnUnpaidChannelCountsNoLongerOnceItIsClosed(t *testing.T) {
	m := newMarket(t, func(terms *lsps.Terms) { terms.MaxUnpaid = 1 })
	m.refuse(m.payer.Node, 1, firstAmount)
	m.Mine(3)
	m.hub.Call(&op.Close{Channel: m.sold()[0].Alias})
	m.Advance(time.Second)
	m.Mine(3)
	require.Equal(t, op.ChannelClosed, m.sold()[0].Status)
	require.True(t, m.welcomes(m.payer.Node))
	m.hub.Crash()
	m.Heal()
	require.True(t, m.welcomes(m.payer.Node))
}

func TestChannelsThatAreNeverPaidForCostABoundedSum(t *testing.T) {
	for name, vanish := range map[string]bool{"closed together": false, "closed by force": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMarket(t)
			others := m.payers(5)
			m.Chain.SetFeeRate(ln.SatPerVByte(40))
			m.Mine(1)
			funds := func() ln.Sat { w := m.hub.Wallet(); return w.Spendable + w.Pending + w.Reserved + w.AnchorReserve }
			// waste has each payer ask for four channels, and returns what they have cost once they are closed.
			waste := func(payers ...*rig.Node) ln.Sat {
				before := funds()
				for _, payer := range slices.Repeat(payers, 4) {
					m.refuse(payer, 1, firstAmount)
					m.Advance(90 * time.Second)
					if vanish {
						m.wire.Cut()
					}
				}
				for m.tied() > 0 {
					m.Mine(10)
				}
				m.hub.Failover(m.hub.Control())
				return before - funds()
			}
			require.InDelta(t, 75_000, int(waste(m.payer.Node)), 25_000)
			require.Zero(t, waste(m.payer.Node), "a payer that has brought a loss is stopped halfway")
			require.InDelta(t, 75_000, int(waste(others[:4]...)), 25_000, "others are not, but get one channel each")
			require.Zero(t, waste(others[4]), "past the bound nothing is sold")
			m.Mine(2016 + 144)
			require.True(t, m.welcomes(m.payer.Node))
		})
	}
}

func TestOnePayersBurstOfUnpaidChannelsKeepsNoOtherOut(t *testing.T) {
	t.Parallel()
	for _, byForce := range []bool{false, true} { // by force, one close alone costs half of the bound
		m := newMarket(t, roomy)
		honest := m.payers(1)[0]
		m.Chain.SetFeeRate(ln.SatPerVByte(100))
		m.Mine(1)
		for range 4 {
			m.refuse(m.payer.Node, 1, firstAmount)
			if byForce {
				m.wire.Cut()
			}
		}
		for m.tied() > 0 {
			m.Mine(10)
		}
		require.True(t, m.welcomes(honest))
		m.refuse(m.payer.Node, 1, firstAmount)
		require.Zero(t, m.tied(), "the payer itself is stopped")
	}
}

// Such a phone has no balance, so a penalty takes nothing from it.
func TestAnUnpaidChannelThatEndsInARevokedCommitmentCountsAsALoss(t *testing.T) {
	t.Parallel()
	m := newMarket(t)
	m.Chain.SetFeeRate(ln.SatPerVByte(40))
	m.Mine(1)
	for sold := 0; ; sold++ {
		require.Less(t, sold, 5, "the payer is stopped")
		var first *wire.MsgTx
		m.BeforeMessage = func(p *rig.Packet) {
			if add, ok := p.Message.(*lnwire.UpdateAddHTLC); ok && add.ExtraFee > 0 && first == nil {
				first = m.phone.Groups[1].Ask(&op.ReadCommitments{Channel: m.phone.Channels()[0].Alias}).(*op.Commitments).Commitments[0].Tx
			}
		}
		m.refuse(m.payer.Node, 1, firstAmount)
		if first == nil {
			require.Positive(t, sold)
			return
		}
		m.Mine(3)
		m.phone.Stop()
		m.wire.Cut()
		require.NoError(t, m.Chain.Force(first))
		for m.tied() > 0 {
			m.Mine(10)
		}
	}
}

func TestNoChannelIsOpenedForAPaymentPastTheLimitOnStrangers(t *testing.T) {
	t.Parallel()
	terms := &lsps.Terms{MinFee: openingFee, FeePPM: 10_000, MaxPayment: 500_000_000, Spare: 200_000, MaxUnpaid: 10}
	w, hub, phones := rig.Star(t, 1, 1, rig.Options{Shards: 2, Sell: terms, Strangers: risk.Strangers{Limit: 1_000_000}})
	old := func(name string) *rig.Node { return w.Node(name, rig.Options{Features: rig.Plain()}) }
	ends := w.Open(hub, rig.Capacity, rig.Half.Msat(), old("a"), old("b"))
	held := ends[0].Far.Hold(ends[1].Far, 499_000_000)
	m := &market{World: w, hub: hub, payer: phones[0], phone: old("newcomer")}
	w.Connect(m.phone, hub)
	w.Run()
	require.Equal(t, op.Busy, m.pay(m.payer.Node, m.invoice(firstAmount), 3*time.Second).Failure.Code)
	require.Zero(t, m.tied())
	held.Cancel()
	require.Equal(t, op.PaymentSucceeded, m.pay(m.payer.Node, m.invoice(firstAmount), 3*time.Second).Status)
}
