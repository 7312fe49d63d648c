package bip21

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
)

var good = map[string]URI{
	" bitcoin:1Abc\n":                                     {Address: "1Abc"},
	"bitcoin:1Abc?amount=20.3&label=A%26B+C":              {Address: "1Abc", Amount: 2_030_000_000, Label: "A&B+C"},
	"bitcoin:1Abc?amount=.000000010&message=a=b&x&x&pop=": {Address: "1Abc", Amount: 1, Message: "a=b"},
	"BITCOIN:BC1Q?AMOUNT=21000000&LIGHTNING=LNBC1":        {Address: "BC1Q", Amount: ln.MaxMoney, Lightning: "LNBC1"},
	"bitcoin:?lno=lno1&req-lightning=one&lightning=two":   {Lightning: "one", Offer: "lno1"},
	"bitcoin:?tb=tb1p&tb=tb1q":                            {Address: "tb1p"},
}

func TestParse(t *testing.T) {
	for text, want := range good {
		got, err := Parse(text)
		require.NoError(t, err, text)
		require.Equal(t, want, got, text)
	}
	for _, query := range []string{
		"amount=", "amount=.", "amount=1,5", "amount=-1", "amount=1e3", "amount=0.000000001", "amount=21000000.00000001", "amount=184467440737.09551617",
		"amount=1%0A", "amount=1&AMOUNT=1", "amount=1&req-amount=2", "label=a&label=b", "req-pop=x", "%72eq-x=1", "label=%zz", "bc=tb1q", "lightning=bitcoin:x",
	} {
		_, err := Parse("bitcoin:1Abc?" + query)
		require.Error(t, err, query)
	}
	_, err := Parse("bitcoin:?sp=sp1")
	require.ErrorIs(t, err, ErrUnsupported)
}

func FuzzParse(f *testing.F) {
	for text := range good {
		f.Add(text)
	}
	escape := func(s string) string { return strings.ReplaceAll(url.QueryEscape(s), "+", "%20") }
	f.Fuzz(func(t *testing.T, text string) {
		u, err := Parse(text)
		if err != nil {
			return
		}
		require.True(t, u.Amount >= 0 && u.Amount <= ln.MaxMoney)
		again, err := Parse(fmt.Sprintf("bitcoin://%s?amount=%d.%08d&label=%s&message=%s&lightning=%s&lno=%s",
			u.Address, u.Amount/1e8, u.Amount%1e8, escape(u.Label), escape(u.Message), escape(u.Lightning), escape(u.Offer)))
		require.NoError(t, err)
		require.Equal(t, u, again)
	})
}

func TestAnOfferInPlaceOfAnInvoiceIsTakenAsAnOffer(t *testing.T) {
	uri, err := Parse("bitcoin:address?lightning=LNO1offer&lightning=lnbc1invoice")
	require.NoError(t, err)
	require.Equal(t, URI{Address: "address", Lightning: "lnbc1invoice", Offer: "LNO1offer"}, uri)
}
