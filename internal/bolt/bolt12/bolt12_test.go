package bolt12

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chaincfg/v2"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

func vectors[T any](t *testing.T, name string) (cases []T) {
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/network/bolt12/"+name), &cases))
	require.NotEmpty(t, cases)
	return cases
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(b byte) curve.Scalar { return curve.Scalar(bytes.Repeat([]byte{b}, 32)) }

func TestOfferVectors(t *testing.T) {
	for _, v := range vectors[struct {
		Description, Bolt12 string
		Valid               bool
		Fields              []struct {
			Type uint64
			Hex  string
		}
	}](t, "offers-test.json") {
		offer, err := ParseOffer(v.Bolt12)
		require.Equal(t, v.Valid, err == nil, "%s: %v", v.Description, err)
		if !v.Valid {
			continue
		}
		require.Equal(t, v.Bolt12, offer.String())
		var known []byte
		for _, f := range v.Fields {
			if value := must(hex.DecodeString(f.Hex)); f.Type%2 == 0 {
				known = append(lnwire.AppendBigSize(lnwire.AppendBigSize(known, f.Type), uint64(len(value))), value...)
			}
		}
		require.Equal(t, known, must(NewOffer(offer.OfferTerms)).Encode(), v.Description)
	}
}

func TestTextVectors(t *testing.T) {
	for _, v := range vectors[struct {
		Comment, String string
		Valid           bool
	}](t, "format-string-test.json") {
		_, err := ParseOffer(v.String)
		require.Equal(t, v.Valid, err == nil, "%s: %v", v.Comment, err)
	}
}

func TestSignatureVectors(t *testing.T) {
	signed := 0
	for _, v := range vectors[struct {
		Bolt12, Merkle string
		Leaves         []map[string]string
	}](t, "signature-test.json") {
		var data []byte
		if v.Bolt12 != "" {
			r := must(ParseRequest(v.Bolt12))
			require.Equal(t, v.Bolt12, must(r.Offer.Request(r.RequestTerms, keyOf(0x42))).String())
			data, v.Leaves, signed = r.Encode(), nil, signed+1
		}
		for _, leaf := range v.Leaves {
			for name := range leaf {
				if tlv, ok := bytes.CutPrefix([]byte(name), []byte("H(`LnLeaf`,")); ok {
					data = append(data, must(hex.DecodeString(string(tlv[:len(tlv)-1])))...)
				}
			}
		}
		require.Equal(t, v.Merkle, hex.EncodeToString(must(split(data)).merkleRoot()[:]))
	}
	require.Positive(t, signed)
}

var (
	regtest       = *chaincfg.RegressionNetParams.GenesisHash
	issuer, payer = keyOf(1), keyOf(2)
	path          = ln.BlindedPath{Introduction: ln.Waypoint{Channel: 7, Side: 1}, Key: curve.Public(keyOf(3)), Hops: []ln.BlindedHop{{Node: curve.Public(keyOf(4)), Data: []byte("x")}}}
)

func tea() OfferTerms {
	return OfferTerms{Chains: []chainhash.Hash{regtest}, Amount: 1000, Description: "tea", MaxQuantity: new(uint64(5)), IssuerID: curve.Public(issuer)}
}

func twoCups() RequestTerms {
	return RequestTerms{Metadata: []byte("salt"), Chain: regtest, Quantity: 2, Note: "hot", Name: "a", Domain: "b.example"}
}

func bill(amount ln.Msat) InvoiceTerms {
	return InvoiceTerms{
		Paths:   []ln.PaymentPath{{Path: path, Policy: ln.Policy{BaseFee: 1, FeePPM: 2, ExpiryDelta: 3}, MinHTLC: 4, MaxHTLC: 5000}},
		Created: time.Unix(1e9, 0).UTC(), Expiry: time.Minute, Hash: ln.Hash{9}, Amount: amount, Payee: curve.Public(issuer),
	}
}

func TestAnInvoiceRepeatsRecordsThatWeDoNotKnow(t *testing.T) {
	experimental := []byte{0xfe, 0x3b, 0x9a, 0xca, 0x01, 1, 42}
	offer := must(DecodeOffer(slices.Concat(must(NewOffer(tea())).Encode(), []byte{33, 0}, experimental)))
	request := must(offer.Request(twoCups(), payer))
	inv := must(ParseInvoice(must(request.Invoice(bill(2000), issuer)).String()))
	require.NoError(t, inv.Answers(request, ln.NodeID{}))
	require.Equal(t, bill(2000), inv.InvoiceTerms)
	require.Equal(t, request.RequestTerms, inv.Request.RequestTerms)
	require.Equal(t, offer.ID(), inv.Request.Offer.ID())
	require.True(t, bytes.HasSuffix(inv.Encode(), experimental))
}

func TestOnlyTheIssuersAnswerToTheRequestIsTaken(t *testing.T) {
	offer := must(NewOffer(tea()))
	request := must(offer.Request(twoCups(), payer))
	require.ErrorContains(t, must(request.Invoice(bill(2001), issuer)).Answers(request, ln.NodeID{}), "2001 msat")
	require.ErrorContains(t, must(request.Invoice(bill(2000), keyOf(4))).Answers(request, path.Hops[0].Node), "not signed by")
	require.ErrorContains(t, must(must(offer.Request(twoCups(), keyOf(5))).Invoice(bill(2000), issuer)).Answers(request, ln.NodeID{}), "does not repeat")

	hidden := tea()
	hidden.IssuerID, hidden.Paths = ln.NodeID{}, []ln.BlindedPath{path}
	request = must(must(NewOffer(hidden)).Request(twoCups(), payer))
	require.NoError(t, must(request.Invoice(bill(2000), keyOf(4))).Answers(request, path.Hops[0].Node))
	require.ErrorContains(t, must(request.Invoice(bill(2000), issuer)).Answers(request, path.Hops[0].Node), "not signed by")
}

func TestNoByteOfAnInvoiceCanBeChanged(t *testing.T) {
	data := must(must(must(NewOffer(tea())).Request(twoCups(), payer)).Invoice(bill(2000), issuer)).Encode()
	for i := range data {
		changed := bytes.Clone(data)
		changed[i] ^= 1
		_, err := DecodeInvoice(changed)
		require.Error(t, err, "byte %d", i)
	}
}

func TestARequestMustFitItsOffer(t *testing.T) {
	for want, change := range map[string]func(*OfferTerms, *RequestTerms){
		"at most 5":         func(_ *OfferTerms, r *RequestTerms) { r.Quantity = 6 },
		"needs a quantity":  func(_ *OfferTerms, r *RequestTerms) { r.Quantity = 0 },
		"takes no quantity": func(o *OfferTerms, _ *RequestTerms) { o.MaxQuantity = nil },
		"asks for 2000":     func(_ *OfferTerms, r *RequestTerms) { r.Amount = 1999 },
		"needs an amount":   func(o *OfferTerms, _ *RequestTerms) { o.Amount = 0 },
		"beyond all":        func(o *OfferTerms, _ *RequestTerms) { o.Amount = 1 << 63 },
		"another chain":     func(o *OfferTerms, _ *RequestTerms) { o.Chains = nil },
		"metadata":          func(_ *OfferTerms, r *RequestTerms) { r.Metadata = nil },
		"BIP 353":           func(_ *OfferTerms, r *RequestTerms) { r.Name = "a b" },
	} {
		o, r := tea(), twoCups()
		change(&o, &r)
		_, err := must(NewOffer(o)).Request(r, payer)
		require.ErrorContains(t, err, want)
	}
}

func FuzzDecode(f *testing.F) {
	offer := must(NewOffer(tea()))
	request := must(offer.Request(twoCups(), payer))
	f.Add(offer.Encode())
	f.Add([]byte(offer.String()))
	f.Add(request.Encode())
	f.Add(must(request.Invoice(bill(2000), issuer)).Encode())
	f.Add(Refusal{Field: new(uint64(82)), Message: "no"}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if o, err := DecodeOffer(data); err == nil {
			require.Equal(t, data, o.Encode())
			require.Equal(t, o, must(ParseOffer(o.String())))
		}
		if o, err := ParseOffer(string(data)); err == nil {
			require.Equal(t, o, must(DecodeOffer(o.Encode())))
		}
		if r, err := DecodeRequest(data); err == nil {
			require.Equal(t, data, r.Encode())
		}
		if inv, err := DecodeInvoice(data); err == nil {
			require.Equal(t, data, inv.Encode())
		}
		if r, err := DecodeRefusal(data); err == nil {
			require.Equal(t, r.Message, must(DecodeRefusal(r.Encode())).Message)
		}
	})
}
