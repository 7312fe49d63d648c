package invoice

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2/bech32"
	"github.com/btcsuite/btcd/chaincfg/v2"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

// decoded is an invoice as the vectors spell it.
type decoded struct {
	Currency        string
	Amount          ln.Msat `json:"amount_msat"`
	Timestamp       int64
	Secret          string `json:"payment_secret"`
	Hash            string `json:"payment_hash"`
	Description     string
	DescriptionHash string `json:"description_hash"`
	Expiry          int64  `json:"expiry_seconds"`
	FinalDelta      uint32 `json:"min_final_cltv_expiry_delta"`
	Metadata, Payee string
	Features        []int       `json:"feature_bits"`
	Hints           [][]hintHop `json:"route_hints"`
	Order           string      `json:"tag_order"`
}

type hintHop struct {
	Node    string  `json:"node_id"`
	Channel string  `json:"short_channel_id"`
	Base    ln.Msat `json:"fee_base_msat"`
	PPM     uint32  `json:"fee_proportional_millionths"`
	Delta   uint16  `json:"cltv_expiry_delta"`
}

func spell(inv *Invoice) decoded {
	d := decoded{
		Currency: inv.Network, Amount: inv.Amount, Timestamp: inv.Created.Unix(), Secret: hex.EncodeToString(inv.Secret[:]),
		Hash: inv.Hash.String(), Description: inv.Description, Expiry: int64(inv.Expiry / time.Second), FinalDelta: inv.FinalDelta,
		Metadata: hex.EncodeToString(inv.Metadata), Payee: inv.Payee.String(), Features: inv.Features,
	}
	if inv.DescriptionHash != nil {
		d.DescriptionHash = hex.EncodeToString(inv.DescriptionHash[:])
	}
	for _, hint := range inv.Hints {
		var hops []hintHop
		for _, h := range hint {
			hops = append(hops, hintHop{h.Node.String(), h.Channel.String(), h.Policy.BaseFee, h.Policy.FeePPM, h.Policy.ExpiryDelta})
		}
		d.Hints = append(d.Hints, hops)
	}
	return d
}

func TestVectors(t *testing.T) {
	var vectors struct {
		Key   string `json:"signing_privkey"`
		Valid []struct {
			Name, Invoice string
			Decoded       decoded
		}
		Invalid []struct{ Invoice, Error string }
	}
	if err := json.Unmarshal(sharedtest.Read(t, "vectors/bolt11-invoices.json"), &vectors); err != nil || len(vectors.Valid) == 0 {
		t.Fatal("no vectors", err)
	}
	key, _ := hex.DecodeString(vectors.Key)
	ourOrder := regexp.MustCompile("^sp[dh]m?x?c?r*9$")
	for _, v := range vectors.Valid {
		t.Run(v.Name, func(t *testing.T) {
			inv, err := Decode(v.Invoice)
			if v.Name == "fields_to_skip" {
				// The example predates the rule that fields of the wrong length are refused.
				if err == nil || !strings.Contains(err.Error(), "wrong length") {
					t.Fatalf("got %v", err)
				}
				return
			}
			if err != nil {
				t.Fatal(err)
			}
			want := v.Decoded
			want.Order, want.Expiry, want.FinalDelta = "", cmp.Or(want.Expiry, 3600), cmp.Or(want.FinalDelta, 18)
			if got := spell(inv); !reflect.DeepEqual(got, want) {
				t.Fatalf("got  %+v\nwant %+v", got, want)
			}
			if ourOrder.MatchString(v.Decoded.Order) && inv.Payee == curve.Public(curve.Scalar(key)) {
				if text, err := inv.encode(curve.Scalar(key), curve.Scalar{}); text != v.Invoice {
					t.Fatalf("encoded as %s (%v)", text, err)
				}
			}
		})
	}
	for _, v := range vectors.Invalid {
		if _, err := Decode(v.Invoice); err == nil {
			t.Errorf("accepted despite %s", v.Error)
		}
	}
}

func TestValidityVectors(t *testing.T) {
	var vectors []struct {
		Description, Invoice string
		Valid                bool
	}
	if err := json.Unmarshal(sharedtest.Read(t, "vectors/network/bolt11/invoice-test.json"), &vectors); err != nil || len(vectors) == 0 {
		t.Fatal("no vectors", err)
	}
	for _, v := range vectors {
		if _, err := Decode(v.Invoice); (err == nil) != v.Valid {
			t.Errorf("%s: got %v", v.Description, err)
		}
	}
}

func TestAnInvoiceThatReadersCouldTakeDifferentlyIsRefused(t *testing.T) {
	check := func(want string, add func(*writer)) {
		t.Helper()
		prefix, words, _ := bech32.DecodeNoLimit(encode(t, example()))
		w := writer(slices.Clone(words[:timeWords]))
		add(&w)
		text, _ := sign(prefix, append(w, words[timeWords:len(words)-signatureWords]...), testKey, curve.Scalar{})
		_, err := Decode(text)
		if errors.As(err, new(*UnpayableError)) != (want != "") || err != nil && !strings.Contains(err.Error(), cmp.Or(want, "no error")) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	check("more than one payment hash", func(w *writer) { w.bytes(tagHash, make([]byte, 32)) })
	check("more than one payment secret", func(w *writer) { w.bytes(tagSecret, make([]byte, 32)) })
	for _, tag := range []byte{tagExpiry, tagFinalDelta, tagFeatures} {
		check("leading zeros", func(w *writer) { w.field(tag, []byte{0, 2}) })
		check("", func(w *writer) { w.field(tag, []byte{2}) })
	}
	// A description changes nothing that is paid, and is made safe where it is shown.
	for _, r := range "\x00\t\n\u0085\u200d\u200f\u2028\u2029\ue000" {
		check("", func(w *writer) { w.bytes(tagDescription, []byte("tea"+string(r))) })
	}
	check("", func(w *writer) { w.bytes(tagDescription, []byte("thé\u00a0€3 🍵 ❤\ufe0f \U0001fae9")) })
}

var testKey = curve.Scalar{31: 7}

func example() *Invoice {
	hop := ln.Hop{Node: curve.Public(curve.Scalar{31: 8}), Channel: ln.ShardAlias(3, 99), Policy: ln.Policy{BaseFee: 1000, FeePPM: 100, ExpiryDelta: 80}}
	return &Invoice{
		Network: "bcrt", Amount: 1_234_567, Created: time.Unix(1_800_000_000, 0).UTC(), Expiry: time.Minute,
		Payee: curve.Public(testKey), Hash: ln.Hash{1}, Secret: [32]byte{2}, Description: "café", Metadata: []byte{3},
		FinalDelta: 500, Hints: [][]ln.Hop{{hop}, {hop, hop}}, Features: []int{8, 14, 17},
	}
}

func encode(t testing.TB, inv *Invoice) string {
	t.Helper()
	text, err := inv.Encode(testKey)
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestPastedForms(t *testing.T) {
	text := encode(t, example())
	upper := strings.ToUpper(text)
	for _, form := range []string{text, upper} {
		if got, err := Decode(form); err != nil || !reflect.DeepEqual(got, example()) {
			t.Errorf("%.20q: got %+v, %v", form, got, err)
		}
	}
	for form, want := range map[string]string{
		"":                             "not a Lightning invoice",
		"bcrt1qw508d6qejxtdg4y5r3zarv": "not a Lightning invoice",
		text[:len(text)-5]:             "checksum",
		text[:80] + "\n" + text[80:]:   "line break",
		text + "\x1b":                  "printable",
		strings.Repeat(text, 20):       "limit",
	} {
		if _, err := Decode(form); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v, want %q", form, err, want)
		}
	}
}

func TestAmounts(t *testing.T) {
	for text, amount := range map[string]ln.Msat{"": 0, "10p": 1, "1010p": 101, "1n": 100, "25u": 25e5, "3m": 3e8, "21000000": 21e17} {
		if got, err := parseAmount(text); got != amount || err != nil || formatAmount(amount) != text {
			t.Errorf("%q read as %d (%v), and %d written as %q", text, got, err, amount, formatAmount(amount))
		}
	}
	for _, text := range []string{"0", "0p", "11p", "1x", "-1", "+1", "1.5m", "21000001", "18446744073709551617n"} {
		if got, err := parseAmount(text); err == nil {
			t.Errorf("%q read as %d", text, got)
		}
	}
}

func TestEncodeNamesTheBadField(t *testing.T) {
	for want, spoil := range map[string]func(*Invoice){
		"network":       func(inv *Invoice) { inv.Network = "" },
		"amount":        func(inv *Invoice) { inv.Amount = -1 },
		"creation time": func(inv *Invoice) { inv.Created = time.Time{} },
		"expiry":        func(inv *Invoice) { inv.Expiry = -time.Hour },
		"U+000A":        func(inv *Invoice) { inv.Description = "2 teas\n1 bun" },
		"is longer":     func(inv *Invoice) { inv.Description = strings.Repeat("a", MaxDescription+1) },
		"UTF-8":         func(inv *Invoice) { inv.Description = "\xff" },
		"route hints":   func(inv *Invoice) { inv.Hints = slices.Repeat(inv.Hints, MaxHints) },
		"base fee":      func(inv *Invoice) { inv.Hints[0][0].Policy.BaseFee = 1 << 32 },
	} {
		inv := example()
		spoil(inv)
		if _, err := inv.Encode(testKey); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestNetworks(t *testing.T) {
	for params, want := range map[*chaincfg.Params]string{
		&chaincfg.MainNetParams: "bc", &chaincfg.TestNet3Params: "tb", &chaincfg.SigNetParams: "tbs",
		&chaincfg.RegressionNetParams: "bcrt", &chaincfg.SimNetParams: "sb",
	} {
		if got := Network(params); got != want {
			t.Errorf("%s: got %q", params.Name, got)
		}
	}
}

// FuzzDecode signs its input, so that it gets past the checksum and the signature.
func FuzzDecode(f *testing.F) {
	prefix, words, _ := bech32.DecodeNoLimit(encode(f, example()))
	f.Add(prefix, words[:len(words)-signatureWords])
	f.Fuzz(func(t *testing.T, prefix string, data []byte) {
		_, _ = Decode(prefix)
		words := make([]byte, len(data))
		for i, b := range data {
			words[i] = b & 31
		}
		text, _ := sign(prefix, words, testKey, curve.Scalar{})
		inv, err := Decode(text)
		if err != nil || inv.Expiry == 0 || inv.FinalDelta == 0 || inv.Features == nil {
			return // Encode would fill in defaults
		}
		inv.Payee = curve.Public(testKey)
		if again, err := Decode(encode(t, inv)); err != nil || !reflect.DeepEqual(again, inv) {
			t.Fatalf("%+v came back as %+v (%v)", inv, again, err)
		}
	})
}
