package onchain

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/lab/openbugs"
	"harborlane.example/spliced/internal/ln"
)

func TestOpenBugAHighLiarBurnsHalfOfALateClaim(t *testing.T) {
	const amount ln.Sat = 400_000
	w := owedToALightPhone(t, amount)
	w.bob.weigh(market, ln.SatPerVByte(5000))
	w.bob.nap(140, market, market)
	w.mine(1)
	fee := w.bob.feeOfClaim(amount)
	require.LessOrEqual(t, fee, amount/2)
	openbugs.Expect(t, "auction-6", fee <= amount/20, "a liar costs at most 5% of a claim that is first bid just before its deadline", fee)
}

func TestOpenBugAHighLiarSpendsACoinThatAnotherCloseNeeds(t *testing.T) {
	const coin ln.Sat = 100_000
	w := newWorld(t)
	phone := w.bob
	phone.free, w.windowed = nil, true
	phone.receive(coin)
	w.alice.offer(2_000_000, 18).reveal()
	phone.close()
	phone.weigh(market, ln.SatPerVByte(5000))
	w.mine(1)
	require.Positive(t, phone.highestBid().Claims)
	openbugs.Expect(t, "bidder-1", phone.highestBid().Fee <= coin/10, "a liar leaves most of a claim's coin for other closes", phone.highestBid().Fee)
}
