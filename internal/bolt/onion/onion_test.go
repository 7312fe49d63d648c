package onion

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/bolt/lnwire"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

type vector struct {
	Generate struct {
		Session hexBytes `json:"session_key"`
		Data    hexBytes `json:"associated_data"`
		Hops    []struct {
			Pubkey, Payload hexBytes
			Secret          hexBytes `json:"hop_shared_secret"`
		}
	}
	Onion, ErrorPacket hexBytes
	Decode             []hexBytes
}

func readVector(t *testing.T, name string) (v vector) {
	if err := json.Unmarshal(sharedtest.Read(t, "vectors/"+name), &v); err != nil {
		t.Fatal(err)
	}
	return v
}

func TestPacketVector(t *testing.T) {
	v, b := readVector(t, "bolt4-onion-test.json"), curve.NewBatch()
	var hops []Hop
	for _, hop := range v.Generate.Hops {
		_, size, _ := lnwire.ReadBigSize(hop.Payload)
		hops = append(hops, Hop{ln.NodeID(hop.Pubkey), hop.Payload[size:]})
	}
	packet, secrets, err := Build(b, PaymentSize, curve.Scalar(v.Generate.Session), hops, v.Generate.Data)
	if err != nil || !bytes.Equal(packet, v.Onion) {
		t.Fatalf("built %x (%v)", packet, err)
	}
	for i, key := range v.Decode {
		layer, code := Peel(b, curve.Scalar(key), packet, v.Generate.Data)
		if code != 0 || layer.Secret != secrets[i] || !bytes.Equal(layer.Payload, hops[i].Payload) {
			t.Fatalf("hop %d: %v, payload %x", i, code, layer.Payload)
		}
		if _, err := DecodePayload(layer.Payload); err != nil {
			t.Fatalf("hop %d: %v", i, err)
		}
		packet = layer.Next
	}
	if packet != nil {
		t.Fatal("the last hop is told to forward")
	}
}

func TestFailureVector(t *testing.T) {
	v := readVector(t, "bolt4-onion-error-test.json")
	var secrets []Secret
	for _, hop := range v.Generate.Hops {
		secrets = append(secrets, Secret(hop.Secret))
	}
	last, failure := len(secrets)-1, Failure{Code: TemporaryNodeFailure}
	reason := Fail(secrets[last], failure)
	for _, secret := range slices.Backward(secrets[:last]) {
		reason = Wrap(secret, reason)
	}
	if !bytes.Equal(reason, v.ErrorPacket) {
		t.Fatalf("got %x", reason)
	}
	if hop, got, err := Unwrap(secrets, reason); hop != last || got != failure || err != nil {
		t.Fatalf("hop %d, %+v, %v", hop, got, err)
	}
	reason[100] ^= 1
	if _, _, err := Unwrap(secrets, reason); err == nil {
		t.Fatal("a changed failure was believed")
	}
}

func TestFailureLayouts(t *testing.T) {
	for want, f := range map[string]Failure{
		"400f000000000000000100000002": {Code: IncorrectDetails, Amount: 1, Height: 2},
		"100c00000000000000010000":     {Code: FeeInsufficient, Amount: 1},
		"100d000000020000":             {Code: IncorrectExpiry, Height: 2},
		"101400000000":                 {Code: ChannelDisabled},
		"4016000000":                   {Code: InvalidPayload},
		"10070000" + "fda029" + "0101": {Code: TemporaryChannelFailure, Cause: CausePaused},
		"c005" + (ln.Hash{9}).String(): {Code: InvalidHMAC, OnionHash: [32]byte{9}},
	} {
		message, _ := hex.DecodeString(want)
		reason := Fail(Secret{2}, f)
		if !bytes.Equal(reason, seal(Secret{2}, message)) || len(reason) != 292 {
			t.Errorf("%v is not written as %s", f.Code, want)
		}
		if hop, got, err := Unwrap([]Secret{{1}, {2}, {3}}, Wrap(Secret{1}, reason)); hop != 1 || got != f || err != nil {
			t.Errorf("%v read as hop %d, %+v, %v", f.Code, hop, got, err)
		}
	}
}

var (
	keyA, keyB = curve.Scalar{31: 1}, curve.Scalar{31: 2}
	session    = curve.Scalar{31: 3}
)

func twoHops(payload []byte) []Hop {
	return []Hop{{curve.Public(keyA), payload}, {curve.Public(keyB), payload}}
}

func TestAnySizeAndExactFit(t *testing.T) {
	b := curve.NewBatch()
	for _, size := range []int{1366, 32834} {
		payload := bytes.Repeat([]byte{7}, (size-66)/2-32-3)
		packet, _, err := Build(b, size, session, twoHops(payload), nil)
		if err != nil {
			t.Fatal(err)
		}
		first, _ := Peel(b, keyA, packet, nil)
		if last, code := Peel(b, keyB, first.Next, nil); code != 0 || !bytes.Equal(last.Payload, payload) || last.Next != nil {
			t.Fatalf("size %d: %v", size, code)
		}
		if _, _, err := Build(b, size, session, twoHops(append(payload, 7)), nil); err == nil {
			t.Fatalf("size %d: an overfull onion was built", size)
		}
	}
}

func TestRefusals(t *testing.T) {
	b := curve.NewBatch()
	good, _, _ := Build(b, PaymentSize, session, twoHops([]byte{1, 0}), nil)
	for at, want := range map[int]Code{0: InvalidVersion, 1: InvalidKey, 500: InvalidHMAC, PaymentSize - 1: InvalidHMAC} {
		packet := slices.Clone(good)
		packet[at] ^= 0x80
		if _, code := Peel(b, keyA, packet, nil); code != want {
			t.Errorf("byte %d changed: got %v, want %v", at, code, want)
		}
	}
	if _, code := Peel(b, keyA, good, []byte("another hash")); code != InvalidHMAC {
		t.Errorf("other data: got %v", code)
	}
	legacy, secrets, _ := Build(b, PaymentSize, session, twoHops(nil), nil)
	if layer, code := Peel(b, keyA, legacy, nil); code != InvalidPayload || layer.Secret != secrets[0] {
		t.Errorf("empty payload: got %v", code)
	}
	if _, _, err := Build(b, PaymentSize, session, []Hop{{Payload: []byte{1, 0}}}, nil); err == nil {
		t.Error("built for a node id that is no key")
	}
	for _, stream := range []string{"", "020101", "040101", "0201010401010a00", "02020001040101", "0208ffffffffffffffff040101"} {
		data, _ := hex.DecodeString(stream)
		if _, err := DecodePayload(data); err == nil {
			t.Errorf("payload %q was accepted", stream)
		}
	}
}

func FuzzPayload(f *testing.F) {
	p := Payload{Amount: 1, Expiry: 2, Channel: new(ln.ShortID(3)), Payment: &PaymentData{Total: 4}, Metadata: []byte{5}, Keysend: &ln.Preimage{6}}
	f.Add(p.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := DecodePayload(data); err == nil {
			if again, err := DecodePayload(p.Encode()); err != nil || !reflect.DeepEqual(again, p) {
				t.Fatalf("%+v came back as %+v (%v)", p, again, err)
			}
		}
	})
}

// FuzzPeel encrypts and authenticates its input, as any sender can.
func FuzzPeel(f *testing.F) {
	f.Add(append([]byte{2, 1, 0}, bytes.Repeat([]byte{9}, 40)...))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	point, b := curve.Public(session), curve.NewBatch()
	var shared [32]byte
	b.ECDH(point, keyA, &shared)
	b.Wait()
	f.Fuzz(func(t *testing.T, plain []byte) {
		Peel(b, keyA, plain, nil)
		body := append(slices.Clone(plain), 0)
		Secret(shared).xor("rho", body)
		sum := Secret(shared).mac("mu", body)
		packet := slices.Concat([]byte{0}, point[:], body, sum[:])
		if layer, code := Peel(b, keyA, packet, nil); code.Malformed() || layer.Next != nil && len(layer.Next) != len(packet) {
			t.Fatalf("%v, and a next packet of %d bytes", code, len(layer.Next))
		}
	})
}

func FuzzUnwrap(f *testing.F) {
	f.Add([]byte{0x10, 0x07, 0, 0, 0xfd, 0xa0, 0x29, 1, 1})
	f.Add([]byte{0x40, 0x0f})
	f.Fuzz(func(t *testing.T, message []byte) {
		secrets := []Secret{{1}}
		if _, _, err := Unwrap(secrets, message); err == nil {
			t.Fatal("a failure with no MAC was believed")
		}
		message = message[:min(len(message), 60_000)]
		_, got, err := Unwrap(secrets, seal(secrets[0], message))
		if (err == nil) != (len(message) >= 2) || err == nil && got.Code != Code(message[0])<<8|Code(message[1]) {
			t.Fatalf("got %+v, %v", got, err)
		}
	})
}

func BenchmarkOnion(b *testing.B) {
	batch, hops := curve.NewBatch(), twoHops(make([]byte, 50))
	packet, secrets, _ := Build(batch, PaymentSize, session, hops, nil)
	first, _ := Peel(batch, keyA, packet, nil)
	reason := Fail(secrets[0], Failure{Code: TemporaryChannelFailure})
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				f()
			}
		})
	}
	run("build", func() { _, _, _ = Build(batch, PaymentSize, session, hops, nil) })
	run("forward", func() { Peel(batch, keyA, packet, nil) })
	run("receive", func() { Peel(batch, keyB, first.Next, nil) })
	local, _, _ := BuildLocal(batch, session, localHops(20, 50), nil)
	short, _, _ := Build(batch, ShortSize, session, localHops(20, 50), nil)
	run("build short", func() { _, _, _ = Build(batch, ShortSize, session, hops, nil) })
	run("forward short", func() { PeelPayment(batch, keyA, short, nil) })
	small := localHops(20, 50)
	run("build local", func() { _, _, _ = BuildLocal(batch, session, small, nil) })
	run("forward local", func() { PeelPayment(batch, keyA, local, nil) })
	run("unwrap", func() { _, _, _ = Unwrap(secrets, reason) })
}
