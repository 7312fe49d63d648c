package config

import (
	"cmp"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lsps"
)

// Liquidity says whether a hub sells channels, and for how much.
type Liquidity struct {
	// Sell gives a new wallet its first payment in seconds. It is off because it puts the hub's coins into
	// channels at its peers' request: turn it on once the fees below cover that. See journal/first-payment.md.
	Sell         bool   `toml:"sell"`
	MinFeeMsat   int64  `toml:"min_fee_msat"`
	FeePPM       int64  `toml:"fee_ppm"`
	MaxAmountSat int64  `toml:"max_amount_sat"`
	SpareSat     int64  `toml:"spare_sat"`
	MaxUnpaid    int    `toml:"max_unpaid"`
	Token        string `toml:"token"`
	TokenKey     string `toml:"token_key"`
}

// maxSale keeps a sold channel to a size that any peer with large channels takes.
const maxSale = 100_000_000

// minTokenKey is because any buyer can test guesses of the key against its own token.
const minTokenKey = 32

// Terms returns nil unless the hub sells.
func (l Liquidity) Terms() *lsps.Terms {
	if !l.Sell {
		return nil
	}
	return &lsps.Terms{
		MinFee: ln.Msat(l.MinFeeMsat), FeePPM: uint32(l.FeePPM), MaxPayment: ln.Sat(l.MaxAmountSat).Msat(),
		Spare: ln.Sat(l.SpareSat), MaxUnpaid: l.MaxUnpaid, Token: l.Token, TokenKey: l.TokenKey,
	}
}

func (l Liquidity) check(role Role) error {
	return cmp.Or(
		expect(!l.Sell || role == Hub, "liquidity.sell", "is only for a hub"),
		within("liquidity.max_amount_sat", l.MaxAmountSat, 2, maxSale),
		within("liquidity.min_fee_msat", l.MinFeeMsat, 1000, l.MaxAmountSat*1000-1),
		within("liquidity.fee_ppm", l.FeePPM, 0, 500_000),
		within("liquidity.spare_sat", l.SpareSat, 0, maxSale),
		within("liquidity.max_unpaid", l.MaxUnpaid, 1, 100_000),
		expect(len(l.Token) <= lsps.MaxToken, "liquidity.token", "is longer than %d bytes", lsps.MaxToken),
		expect(l.TokenKey == "" || len(l.TokenKey) >= minTokenKey, "liquidity.token_key", "is shorter than %d bytes", minTokenKey),
		expect(l.TokenKey == "" || l.Token == "", "liquidity.token_key", "cannot be set together with liquidity.token"),
	)
}
