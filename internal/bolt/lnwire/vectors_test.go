package lnwire

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/ln"
	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

type hexBytes []byte

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.DecodeString(string(text))
	return err
}

func vectors(t *testing.T, name string, into any) {
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/"+name), into))
}

func TestBigSizeVectors(t *testing.T) {
	var file struct {
		Decode, Encode []struct {
			Name, Error string
			Bytes       hexBytes
			Value       uint64 `json:",string"`
		}
	}
	vectors(t, "bolt1-bigsize.json", &file)
	require.Len(t, file.Decode, 18)
	for _, v := range file.Decode {
		value, size, err := ReadBigSize(v.Bytes)
		require.Equal(t, v.Error != "", err != nil, v.Name)
		if err == nil {
			require.Equal(t, v.Value, value, v.Name)
			require.Len(t, v.Bytes, size, v.Name)
		}
	}
	require.Len(t, file.Encode, 8)
	for _, v := range file.Encode {
		require.Equal(t, []byte(v.Bytes), AppendBigSize(nil, v.Value), v.Name)
	}
}

// Messages carry only s64, so the narrower vectors are widened to it by their sign.
func TestSignedIntegerVectors(t *testing.T) {
	var file struct {
		Cases []struct {
			Bytes hexBytes
			Value ln.Sat `json:",string"`
		}
	}
	vectors(t, "bolt1-signed-integers.json", &file)
	require.Len(t, file.Cases, 23)
	for _, v := range file.Cases {
		sign := byte(int8(v.Bytes[0]) >> 7)
		wide := append(bytes.Repeat([]byte{sign}, 8-len(v.Bytes)), v.Bytes...)
		w, r := NewWriter(nil), NewReader(wide)
		w.SignedSat("value", &v.Value)
		require.Equal(t, wide, w.Bytes())
		var got ln.Sat
		r.SignedSat("value", &got)
		require.Equal(t, v.Value, got)
		require.Equal(t, got < -ln.MaxMoney || got > ln.MaxMoney, r.Err() != nil)
	}
}

// testRecords holds the fields of the vectors' two namespaces.
type testRecords struct {
	amount *uint64
	scid   *ln.ShortID
	triple *struct {
		node          curve.Point
		first, second uint64
	}
	delta  *uint16
	expiry *uint32
}

func (r *testRecords) layout(c *Coder, namespace string) {
	if namespace == "n2" {
		if Optional(c, 0, &r.amount) {
			c.TU64(r.amount)
		}
		if Optional(c, 11, &r.expiry) {
			c.TU32(r.expiry)
		}
		return
	}
	if Optional(c, 1, &r.amount) {
		c.TU64(r.amount)
	}
	if Optional(c, 2, &r.scid) {
		c.ShortID(r.scid)
	}
	if Optional(c, 3, &r.triple) {
		c.Fixed(r.triple.node[:])
		c.U64(&r.triple.first)
		c.U64(&r.triple.second)
		if !curve.Valid(r.triple.node) {
			c.Fail(errors.New("not a point"))
		}
	}
	if Optional(c, 254, &r.delta) {
		c.U16(r.delta)
	}
}

func (r *testRecords) fields() map[string]string {
	f := map[string]string{}
	if r.amount != nil {
		f["amount_msat"] = fmt.Sprint(*r.amount)
	}
	if r.scid != nil {
		f["scid"] = r.scid.String()
	}
	if r.triple != nil {
		f["node_id"] = r.triple.node.String()
		f["amount_msat_1"], f["amount_msat_2"] = fmt.Sprint(r.triple.first), fmt.Sprint(r.triple.second)
	}
	if r.delta != nil {
		f["cltv_delta"] = fmt.Sprint(*r.delta)
	}
	return f
}

func TestTLVVectors(t *testing.T) {
	var file struct {
		Cases []struct {
			Namespaces []string
			Stream     hexBytes
			Valid      bool
			Records    map[string]map[string]string
		}
	}
	vectors(t, "bolt1-tlv.json", &file)
	require.Len(t, file.Cases, 57)
	for _, v := range file.Cases {
		for _, namespace := range v.Namespaces {
			var got testRecords
			r := NewReader(v.Stream)
			got.layout(r, namespace)
			unknown, err := r.Finish()
			require.Equal(t, v.Valid, err == nil, "%s %x: %v", namespace, v.Stream, err)
			if !v.Valid {
				continue
			}
			want := map[string]string{}
			for _, fields := range v.Records {
				maps.Copy(want, fields)
			}
			require.Equal(t, want, got.fields())

			w := NewWriter([]byte{})
			w.records.unknown = unknown
			got.layout(w, namespace)
			_, err = w.Finish()
			require.NoError(t, err)
			require.Equal(t, []byte(v.Stream), w.Bytes())
		}
	}
}

func TestInitExtensionVectors(t *testing.T) {
	var file struct {
		Cases []struct {
			Message hexBytes
			Valid   bool
		}
	}
	vectors(t, "bolt1-init-extension.json", &file)
	require.Len(t, file.Cases, 5)
	for _, v := range file.Cases {
		m, err := Decode(v.Message)
		require.Equal(t, v.Valid, err == nil, "%x: %v", v.Message, err)
		if v.Valid {
			require.Equal(t, []byte(v.Message), Encode(nil, m))
		}
	}
}

func TestCapturedTraffic(t *testing.T) {
	files, err := filepath.Glob(filepath.Join(sharedtest.Path(t, "vectors/cln"), "*.jsonl"))
	require.NoError(t, err)
	require.Len(t, files, 5)
	count := 0
	for _, file := range files {
		data, err := os.ReadFile(file)
		require.NoError(t, err)
		for line := range bytes.Lines(data) {
			var captured struct {
				Name string
				Hex  hexBytes
			}
			require.NoError(t, json.Unmarshal(line, &captured))
			m, err := Decode(captured.Hex)
			require.NoError(t, err, captured.Name)
			require.Equal(t, []byte(captured.Hex), Encode(nil, m), captured.Name)
			switch m := m.(type) {
			case *Unknown:
				require.True(t, m.Kind.Gossip() || m.Kind == 7 || m.Kind == 9, captured.Name) // 7 and 9 are peer storage
				continue
			case *Init:
				_, found := m.Features.Unsupported(Offered())
				require.False(t, found)
				require.True(t, m.Has(Splice))
			}
			require.Equal(t, captured.Name, m.Type().String())
			count++
		}
	}
	require.NotZero(t, count)
	t.Logf("%d known messages", count)
}
