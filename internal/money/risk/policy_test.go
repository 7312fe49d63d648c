package risk

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

func perVByte(sat float64) ln.FeeRate { return ln.SatPerVByte(sat) }

// hubAt is an empty channel that a peer has opened to a hub, with a commitment that pays the least.
func hubAt(market float64) *Position {
	least := ln.MinFeeRate
	return &Position{
		Commitments: Commitments{Market: perVByte(market), Capacity: 10_000_000, Held: least, Lowest: least, Highest: least, Floor: least, Allowed: 30},
		Forwards:    true, DustLimit: 354,
	}
}

func incoming(amount ln.Sat) HTLC {
	return HTLC{Amount: amount.Msat(), Incoming: true, Output: amount >= 354, Dust: amount < 354}
}

func (p *Position) list(n int, h HTLC) *Position {
	for range n {
		p.HTLCs = append(p.HTLCs, h)
		p.countOutput(h)
	}
	return p
}

func (p *Position) countOutput(h HTLC) {
	switch {
	case h.Output && h.Incoming:
		p.Outputs.Theirs++
	case h.Output:
		p.Outputs.Ours++
	}
}

func (p *Position) with(edit func(*Position)) *Position {
	edit(p)
	return p
}

func TestTheCostOfAClose(t *testing.T) {
	for name, c := range map[string]struct {
		close Close
		want  float64
	}{
		"470 vB with no HTLC":              {Close{}, 47_000},
		"43 vB for each output":            {Close{Outputs: 10}, 90_000},
		"less what the commitment pays":    {Close{Outputs: 10, Rate: perVByte(50)}, 54_450},
		"only the child, if it pays more":  {Close{Outputs: 10, Rate: perVByte(200)}, 18_900},
		"and all that its parent is short": {Close{Arrears: 30_000}, 77_000},
	} {
		require.InDelta(t, c.want, float64(c.close.Cost(perVByte(100))), 300, name)
	}
}

func TestCloseRoomIsTheInverseOfCost(t *testing.T) {
	for market := 2.0; market < 230; market *= 1.1 {
		room := Default.CloseRoom(ln.MinFeeRate, perVByte(market))
		require.LessOrEqual(t, Close{Outputs: room, Rate: ln.MinFeeRate}.Cost(perVByte(market)), Default.MaxHeldUp+1)
		require.GreaterOrEqual(t, Close{Outputs: room + 1, Rate: ln.MinFeeRate}.Cost(perVByte(market)), Default.MaxHeldUp)
	}
}

func TestAdmit(t *testing.T) {
	coinless := func(p *Position) { p.Coinless, p.Forwards = true, false }
	parent := func(parent Parent) func(*Position) { return func(p *Position) { p.Parents = []Parent{parent} } }
	rival := func(balance ln.Sat) func(*Position) {
		return func(p *Position) { p.Rivals = Rivals{{Outputs: 400, Balance: balance.Msat()}} }
	}
	prepaid := incoming(150_000)
	prepaid.SuccessFee = 6000
	for name, c := range map[string]struct {
		p    *Position
		h    HTLC
		want error
	}{
		"the 66th of 1,500 sat":           {hubAt(5).list(65, incoming(1500)), incoming(1500), nil},
		"the 67th":                        {hubAt(5).list(66, incoming(1500)), incoming(1500), ErrTooManySmall},
		"a large one beside those":        {hubAt(5).list(66, incoming(1500)), incoming(900_000), nil},
		"a large one at 110 sat/vB":       {hubAt(110), incoming(900_000), nil},
		"at 120, with 30 outputs to come": {hubAt(120), incoming(900_000), ErrTooManyFees},
		"one payment in any market":       {hubAt(5000), incoming(150_000), nil},
		"a rival that forfeits its price": {hubAt(50).with(rival(2_000_000)), incoming(900_000), nil},
		"one that then would not":         {hubAt(50).with(rival(1_000_000)), incoming(900_000), ErrMayBePinned},
		"a splice at the market's rate":   {hubAt(20).with(parent(Parent{Rate: perVByte(20), Fee: 20_000, Weight: 4000})), incoming(150_000), nil},
		"one that can be padded":          {hubAt(20).with(parent(Parent{Rate: perVByte(20), Fee: 20_000, Weight: 4000, Padded: 80_000})), incoming(150_000), ErrCheapSplice},
		"one with unseen coins":           {hubAt(20).with(parent(Parent{Rate: perVByte(20), Unvouched: true})), incoming(150_000), ErrCheapSplice},
		"little beside that":              {hubAt(20).with(parent(Parent{Rate: perVByte(20), Unvouched: true})), incoming(90_000), nil},
		"a cheap commitment, and no coin": {hubAt(20).with(coinless), prepaid, ErrNeedsCoin},
		"with a coin":                     {hubAt(20).with(coinless).with(func(p *Position) { p.Coins = 20_000 }), prepaid, nil},
	} {
		c.p.countOutput(c.h)
		_, err := Default.Admit(c.p, c.p.Admitted(), c.h)
		require.Equal(t, c.want, err, name)
	}
}

func TestReview(t *testing.T) {
	for market, want := range map[float64]Action{5: CarryOn, 30: CarryOn, 40: CloseSoon, 55: CloseNow, 80: GiveBack} {
		p := hubAt(market).list(1, incoming(400_000)).list(120, incoming(600))
		require.Equal(t, want, Default.Review(Assess(p)), market)
	}
	little := hubAt(80).list(1, incoming(150_000)).list(120, incoming(600))
	require.Equal(t, CarryOn, Default.Review(Assess(little)))
}

func TestWorthOf(t *testing.T) {
	for amount, want := range map[ln.Sat]Worth{5720: Claimable, 4000: Batchable, 2500: Slipping, 2000: Lost} {
		require.Equal(t, want, WorthOf(amount.Msat(), perVByte(10)), amount)
	}
}

func randomPosition(r *rand.Rand) *Position {
	p := hubAt(1.1 + float64(r.IntN(1<<r.IntN(10))))
	rate := max(ln.MinFeeRate, p.Market*ln.FeeRate(r.IntN(9))/4)
	p.Held, p.Lowest, p.Highest, p.Floor = rate, rate, rate, max(ln.MinFeeRate, rate>>r.IntN(3))
	p.Opener, p.Capacity, p.Allowed = r.IntN(2) == 0, 100_000<<r.IntN(10), 1+r.IntN(1<<r.IntN(9))
	if r.IntN(3) == 0 {
		p.Coinless, p.Forwards, p.Coins = true, false, ln.Sat(r.IntN(2)*r.IntN(100_000))
	}
	if r.IntN(4) == 0 {
		parent := Parent{Rate: max(ln.MinFeeRate, p.Market>>r.IntN(3)), Weight: 800 << r.IntN(7), Unvouched: r.IntN(8) == 0}
		parent.Fee = parent.Rate.Fee(parent.Weight)
		parent.Padded = ln.Weight(r.IntN(2)) * 4 * ln.Weight(parent.Fee)
		p.Parents = []Parent{parent}
	}
	if r.IntN(4) == 0 {
		p.Rivals = Rivals{{Outputs: r.IntN(483), Reach: rate, Balance: ln.Sat(r.IntN(3_000_000)).Msat()}}
	}
	return p
}

// The peer does its worst after each admission: it adds all the outputs that it may, lowers the rate, pads its splice, or
// publishes a rival. The prices here are worked out from the sizes in docs/internals/exposure.md, and not by this package.
func TestWhateverWasAdmittedCanBeEnforcedAtTheStatedFeeRate(t *testing.T) {
	large := 0
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		p := randomPosition(r)
		market := float64(p.Market) / 250
		var total, received, small float64
		for range 40 {
			h := incoming(1 + ln.Sat(r.IntN(1<<(8+r.IntN(13)))))
			h.Incoming, h.SuccessFee = r.IntN(3) > 0, uint32(min(p.Market.Fee(1000), h.Amount.Sat()/2))
			most := Default.Receivable(p, false)
			before := p.Outputs
			p.countOutput(h)
			_, err := Default.Admit(p, p.Admitted(), h)
			if err != nil || p.Outputs.Theirs > p.Allowed {
				p.Outputs = before
				continue
			}
			p.HTLCs = append(p.HTLCs, h)
			amount := float64(h.Amount.Sat())
			total += amount
			if h.Incoming {
				received += amount
				require.LessOrEqual(t, h.Amount, most, "it was shown as receivable; seed %d", seed)
			}
			if h.Dust || amount < 567*market {
				small += amount
			}
			require.LessOrEqual(t, small, max(100_000, 572*market), "what is not worth claiming; seed %d", seed)

			if total > 200_000 {
				large++
				outputs := float64(p.Outputs.Ours + max(p.Allowed, 8))
				child := max(0, market-float64(p.Floor)/250)*(281+43*outputs) + 187*market
				require.True(t, p.Floor >= p.Market || child <= max(200_000, 860*market), "the child costs %v; seed %d", child, seed)
				for _, rival := range p.Rivals {
					cost := (market-1.02)*(281+43*float64(rival.Outputs)) + 187*market - max(0, float64(rival.Balance.Sat())-received)
					require.LessOrEqual(t, cost, max(200_000, 860*market), "a rival's child, less its penalty; seed %d", seed)
				}
			}
			if !h.Incoming || !h.Output {
				continue
			}
			for _, parent := range p.Parents {
				lacks := market*float64(max(parent.Weight, parent.Padded))/4 - float64(parent.Fee)
				require.True(t, received <= 100_000 || !parent.Unvouched && lacks <= 50_001, "the splice lacks %v; seed %d", lacks, seed)
			}
			if p.Coinless && amount > 354+366*market {
				require.True(t, p.Held >= p.Market || float64(p.Coins) >= 468*market, "it can pay for its close; seed %d", seed)
			}
		}
	}
	require.Greater(t, large, 10_000)
}
