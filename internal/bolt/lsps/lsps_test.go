package lsps

import (
	"encoding/json"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/keys"
)

const buyRequest = `{"jsonrpc":"2.0","id":"a1","method":"lsps2.buy","params":{"opening_fee_params":{"min_fee_msat":"5000","proportional":1200,
"valid_until":"2030-01-01T08:47:30.511Z","min_lifetime":1008,"max_client_to_self_delay":2016,"min_payment_size_msat":"1000",
"max_payment_size_msat":"9000000","promise":"p"},"payment_size_msat":"42000"}}`

func readBuy(text string) (p BuyParams, refusal *Error) {
	r, refusal := ParseRequest([]byte(text))
	if refusal == nil {
		refusal = r.Bind(&p, "opening_fee_params", "payment_size_msat")
	}
	return p, refusal
}

func TestRequestsAreReadStrictly(t *testing.T) {
	p, refusal := readBuy(buyRequest)
	require.Nil(t, refusal)
	require.JSONEq(t, buyRequest, string(Ask("a1", Buy, p)))

	for text, want := range map[string]Code{
		"[]": ParseError, "{} {}": ParseError, buyRequest + "\x00": ParseError, buyRequest + strings.Repeat(" ", MaxRequest): ParseError,
		strings.Replace(buyRequest, `"id":"a1",`, "", 1):                 ParseError,
		strings.Replace(buyRequest, `"42000"`, `42000`, 1):               InvalidParams,
		strings.Replace(buyRequest, `"promise"`, `"tip":1,"promise"`, 1): InvalidParams,
	} {
		_, refusal := readBuy(text)
		require.Equal(t, want, refusal.Code, text)
	}
	_, refusal = readBuy(strings.Replace(buyRequest, `"payment_size_msat"`, `"size"`, 1))
	require.JSONEq(t, `{"jsonrpc":"2.0","id":null,"error":{"code":-32602,"message":"invalid params","data":{"unrecognized":["size"]}}}`,
		string(new(Request).Answer(nil, refusal)))
}

func TestTheFeeRoundsUpAndNeverOverflows(t *testing.T) {
	q := Quote{MinFee: 5000, FeePPM: 1200, MaxPayment: math.MaxUint64}
	for payment, want := range map[ln.Msat]ln.Msat{5001: 5000, 10_000_000: 12_000, 10_000_001: 12_001} {
		fee, refusal := q.Fee(payment)
		require.Nil(t, refusal)
		require.Equal(t, want, fee)
	}
	for payment, want := range map[ln.Msat]Code{5000: PaymentTooSmall, ln.MaxMoney.Msat(): PaymentTooLarge} {
		_, refusal := q.Fee(payment)
		require.Equal(t, want, refusal.Code)
	}
}

func TestAPromiseCoversItsQuoteAndBuyer(t *testing.T) {
	ring, buyer, now := keys.NewRing(keys.Seed{1}), ln.NodeID{2}, time.Unix(2e9, 0)
	menu, _ := (&Terms{MinFee: 5000, MaxPayment: 1e6}).Menu(ring, buyer, "", 0, now)
	p := BuyParams{Quote: menu.Quotes[0], Amount: new(Amount(1e6))}
	require.Nil(t, p.Check(ring, buyer, now))
	require.Equal(t, BadQuote, p.Check(ring, ln.NodeID{3}, now).Code)
	require.Equal(t, BadQuote, p.Check(ring, buyer, now.Add(quoteLasts)).Code)
	*p.Amount++
	require.Equal(t, PaymentTooLarge, p.Check(ring, buyer, now).Code)
	p.Quote.MaxPayment++
	require.Equal(t, BadQuote, p.Check(ring, buyer, now).Code)
}

func TestAQuoteSurvivesAClientThatDropsAZeroFraction(t *testing.T) {
	ring, buyer := keys.NewRing(keys.Seed{1}), ln.NodeID{2}
	for _, now := range []time.Time{time.Unix(2e9, 0), time.Unix(2e9, 999_999), time.Unix(2e9, 1e6)} {
		menu, _ := (&Terms{MinFee: 5000, MaxPayment: 1e6}).Menu(ring, buyer, "", 0, now)
		p := BuyParams{Quote: menu.Quotes[0]}
		p.Quote.ValidUntil = strings.Replace(p.Quote.ValidUntil, ".000Z", "Z", 1)
		require.Nil(t, p.Check(ring, buyer, now), now)
		p.Quote.ValidUntil = p.Quote.Expires().Add(time.Millisecond).Format(time.RFC3339Nano)
		require.Equal(t, BadQuote, p.Check(ring, buyer, now).Code)
	}
}

func TestATokenFromAKeyServesOneBuyer(t *testing.T) {
	ring, buyer, now := keys.NewRing(keys.Seed{1}), ln.NodeID{2}, time.Unix(2e9, 0)
	terms := &Terms{MinFee: 5000, MaxPayment: 1e6, TokenKey: "key"}
	const token = "3ed0de149d634f0243a7943523ad8e5e54a8e1b1cb360b4b9bb0c26762607f6d" // from the manual's openssl command
	_, refusal := terms.Menu(ring, buyer, token, 0, now)
	require.Nil(t, refusal)
	for _, shown := range []string{token, "", terms.TokenKey} {
		_, refusal = terms.Menu(ring, ln.NodeID{3}, shown, 0, now)
		require.Equal(t, BadToken, refusal.Code)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add([]byte(buyRequest))
	f.Add([]byte(`{"jsonrpc":"2.0","id":"a","result":{"jit_channel_scid":"1x2x3","opening_fee_params_menu":[]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		r, refusal := ParseRequest(data)
		require.True(t, json.Valid(r.Answer(Protocols{}, refusal)))
		if p, refusal := readBuy(string(data)); refusal == nil && p.Amount != nil {
			if fee, refusal := p.Quote.Fee(p.Amount.Msat()); refusal == nil {
				require.True(t, fee >= 0 && fee < p.Amount.Msat())
			}
		}
		if answer, err := ParseResponse(data); err == nil {
			_, _ = answer.Bind(new(Menu)), answer.Bind(new(Bought))
		}
	})
}
