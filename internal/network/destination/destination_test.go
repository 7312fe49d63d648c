package destination

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

var id = "02" + strings.Repeat("ab", 32)

// codes has no Text where that is the whole input.
var codes = map[string]Code{
	"":                             {Kind: Address},
	"bcrt1qw508d6qejxtdg4y5r3zarv": {Kind: Address},
	"lnbc1abc":                     {Kind: Invoice},
	"\uFEFF lnbc1abc\r\n":          {Invoice, "lnbc1abc"},
	"LIGHTNING:LNBC1ABC":           {Invoice, "LNBC1ABC"},
	"lightning://lnbc1abc":         {Invoice, "lnbc1abc"},
	"lightning:bitcoin:bc1q":       {Invoice, "bitcoin:bc1q"},
	"\uFEFFBITCOIN:bc1q?label=a@b": {URI, "BITCOIN:bc1q?label=a@b"},
	"alice@example.com":            {Kind: LNURL},
	"lnbc@example.com":             {Kind: LNURL},
	"lno1@example.com":             {Kind: LNURL},
	"lightning:alice@example.com":  {LNURL, "alice@example.com"},
	"LNURL1DP68":                   {Kind: LNURL},
	"lnurlp://example.com/tea":     {Kind: LNURL},
	"HTTPS://PAY.EXAMPLE/TEA?LIGHTNING=LNURL1DP68":       {LNURL, "LNURL1DP68"},
	"https://pay.example/@tea?id=7&lightning=lnurl1dp#a": {LNURL, "lnurl1dp"},
	"https://pay.example/?lightning=lightning%3Alnbc1ab": {Invoice, "lnbc1ab"},
	"https://pay.example/@tea":                           {Kind: WebLink},
	"https://pay.example/?lightning=%zz":                 {Kind: WebLink},
	id + "@hub.example:9735":                             {Kind: Node},
	id + "@192.0.2.1":                                    {Kind: Node},
	id + "@[2001:db8::1]:9735":                           {Kind: Node},
	id + "@abc.onion":                                    {Kind: Node},
	id + "@wallet.example":                               {Kind: LNURL},
	"₿alice@example.com":                                 {Kind: Name},
	"lno1pgx9getnwss8vetrw3hhyuc":                        {Kind: Offer},
	"lightning:LNO1PGX9GETNW+ SS8VETRW3HHYUC":            {Offer, "LNO1PGX9GETNW+ SS8VETRW3HHYUC"},
	"lnr1qqs":          {Kind: InvoiceRequest},
	"lni1qqs":          {Kind: OfferInvoice},
	"sp1qqgste7k9hx0q": {Kind: SilentPayment},
}

func TestEachCodeIsReadForWhatItIs(t *testing.T) {
	for text, want := range codes {
		if want.Text == "" {
			want.Text = text
		}
		require.Equal(t, want, Classify(text), text)
	}
}

func TestAPayeesTextIsMadeSafeToShow(t *testing.T) {
	for text, want := range map[string]string{
		"کتاب\u200cها":                "کتاب\u200cها",
		"👨\u200d🍳 thé\u00a0❤\ufe0f":   "👨\u200d🍳 thé\u00a0❤\ufe0f",
		"Order 7\n2 x\ttea\u2028paid": "Order 7 2 x tea paid",
		"pay \u202etas 01\u202c":      "pay tas 01",
		"\x1b[2J\x00\xff\ue000":       "\ufffd[2J\ufffd\ufffd\ufffd",
	} {
		require.Equal(t, want, SafeText(text))
	}
}

func FuzzClassify(f *testing.F) {
	for text := range codes {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		code := Classify(text)
		require.NotEmpty(t, code.Kind)
		require.LessOrEqual(t, len(code.Text), len(text))
		safe := SafeText(text)
		require.True(t, utf8.ValidString(safe))
		require.False(t, strings.ContainsFunc(safe, func(r rune) bool { return unicode.In(r, unicode.Cc, unicode.Bidi_Control) }))
	})
}
