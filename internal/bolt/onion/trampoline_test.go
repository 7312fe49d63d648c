package onion

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

func TestTheProposalsInnerOnionOpens(t *testing.T) {
	var v struct {
		Alice struct {
			Data  hexBytes `json:"associated_data"`
			Inner hexBytes `json:"trampoline_onion"`
		} `json:"generate_alice"`
		Carol struct {
			Key   hexBytes `json:"node_privkey"`
			Onion hexBytes
			Next  hexBytes `json:"next_trampoline_onion"`
		} `json:"decrypt_carol"`
	}
	assert.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/network/trampoline/trampoline-payment-onion-test.json"), &v))
	b, key := curve.NewBatch(), curve.Scalar(v.Carol.Key)
	layer, _ := Peel(b, key, v.Carol.Onion, v.Alice.Data)
	outer, err := DecodePayload(layer.Payload)
	if err != nil {
		t.Fatal(err)
	}
	assert.EqualValues(t, v.Alice.Inner, *outer.Trampoline)
	layer, _ = Peel(b, key, *outer.Trampoline, v.Alice.Data)
	assert.EqualValues(t, v.Carol.Next, layer.Next)
	_, err = DecodeTrampolinePayload(layer.Payload)
	assert.ErrorContains(t, err, "payment_data", "it is for a payee that knows trampoline")
}

func TestTheProposalsFailureIsOurs(t *testing.T) {
	var v []struct {
		Carol struct {
			Outer  hexBytes `json:"upstream_onion_shared_secret"`
			Inner  hexBytes `json:"upstream_trampoline_onion_shared_secret"`
			Packet hexBytes `json:"failure_packet"`
		} `json:"failure_carol"`
	}
	assert.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/network/trampoline/trampoline-onion-error-test.json"), &v))
	c := v[1].Carol
	assert.EqualValues(t, c.Packet, Wrap(Secret(c.Outer), Fail(Secret(c.Inner), Failure{Code: TemporaryTrampolineFailure})))
}

func FuzzTrampolinePayload(f *testing.F) {
	hop := ln.Hop{Node: ln.NodeID{2}, Channel: 3, Policy: ln.Policy{BaseFee: 4, FeePPM: 5, ExpiryDelta: 6}}
	f.Add((&TrampolinePayload{Amount: 1, Metadata: []byte{7}, Features: lnwire.Features{2, 0, 0}, Hints: [][]ln.Hop{{hop, hop}, {hop}}}).Encode())
	path := ln.PaymentPath{Path: ln.BlindedPath{Introduction: ln.Waypoint{Channel: 3}, Hops: []ln.BlindedHop{{Data: []byte{8}}}}, Policy: hop.Policy}
	f.Add((&TrampolinePayload{Amount: 1, Payment: PaymentData{Total: 2}, Paths: []ln.PaymentPath{path, path}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := DecodeTrampolinePayload(data)
		if err != nil {
			return
		}
		again, err := DecodeTrampolinePayload(p.Encode())
		assert.NoError(t, err)
		assert.Equal(t, p.Encode(), again.Encode())
	})
}
