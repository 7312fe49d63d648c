package splicing

import (
	"encoding/base64"
	"fmt"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/base/codec"
	"harborlane.example/spliced/internal/contract/group/grouptest"
	"harborlane.example/spliced/internal/contract/keyspace"
	"harborlane.example/spliced/internal/contract/migrate"
	"harborlane.example/spliced/internal/protocol/channel/base"
	"harborlane.example/spliced/internal/protocol/letters"
)

// phases puts a splice in the words of testdata/format4-splices.txt.
func phases(sp *Splicer) string {
	var words []string
	exchanged := func(k *Candidate) string {
		return map[[2]bool]string{{true, false}: "sent", {false, true}: "got", {true, true}: "exchanged"}[[2]bool{k.Sent, k.Got}]
	}
	switch s := sp.splice.(type) {
	case noSplice:
		words = append(words, "none")
	case *standardSplice:
		words = append(words, "standard")
		for _, k := range s.Candidates {
			words = append(words, fmt.Sprintf("(%s %s)", exchanged(&k.Candidate), []string{"unsigned", "signed", "complete"}[k.Phase]))
		}
	case *memberSplice:
		words = append(words, "member", []string{"answering", "answered"}[s.Phase])
	case *hubSplice:
		words = append(words, "hub", []string{"planning", "called", "agreed"}[s.Phase], []string{"idle", "call", "draft", "commit", "ask"}[s.Step])
	}
	if p := sp.part(); p != nil {
		if p.Draft != (chainhash.Hash{}) {
			words = append(words, "drafted")
		}
		for _, k := range p.Candidates {
			death := []string{"", " dead-here", " dead-there", " dead"}[k.Dead]
			words = append(words, fmt.Sprintf("(%s %s%s)", exchanged(&k.Candidate), []string{"unasked", "asked", "signed"}[k.Phase], death))
		}
	}
	if sp.splice.locks().Sent != (chainhash.Hash{}) {
		words = append(words, "lock-sent")
	}
	if sp.splice.locks().Got != (chainhash.Hash{}) {
		words = append(words, "lock-got")
	}
	return strings.Join(words, " ")
}

// meaning decodes CBOR with no struct to guide it, and leaves out the fields that are zero or empty.
func meaning(t *testing.T, data []byte) any {
	var prune func(v any) any
	prune = func(v any) any {
		switch v := v.(type) {
		case map[any]any:
			for key, field := range v {
				v[key] = prune(field)
				if f := reflect.ValueOf(v[key]); !f.IsValid() || f.IsZero() || (f.Kind() == reflect.Slice || f.Kind() == reflect.Map) && f.Len() == 0 {
					delete(v, key)
				}
			}
		case []any:
			for i := range v {
				v[i] = prune(v[i])
			}
		}
		return v
	}
	var v any
	require.NoError(t, codec.Unmarshal(data, &v))
	return prune(v)
}

func TestFormat4SplicesOpenAtEveryPhase(t *testing.T) {
	t.Parallel()
	file, err := os.ReadFile("testdata/format4-splices.txt")
	require.NoError(t, err)
	count := 0
	for line := range strings.Lines(string(file)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		count++
		fields := strings.Split(strings.TrimSpace(line), " | ")
		node, want := fields[0], fields[1]
		t.Run(node+" "+want, func(t *testing.T) {
			data, err := base64.StdEncoding.DecodeString(fields[2])
			require.NoError(t, err)
			sp := &Splicer{node: &base.Node{Coordinator: node == "hub"}, splice: noSplice{}}
			prefix := keyspace.Channels + string(make([]byte, 8))
			store := grouptest.Store{prefix + "b": data}
			require.NoError(t, migrate.Finish(store))
			data = store.Get([]byte(prefix + "c"))
			if data == nil {
				require.Equal(t, want, phases(sp))
				return
			}
			sp.splice = codec.Stored[Record](data).splice(sp)
			require.Equal(t, want, phases(sp))
			var again Record
			sp.splice.record(&again)
			require.Equal(t, meaning(t, data), meaning(t, codec.Marshal(&again)), "nothing is lost or added")
		})
	}
	require.GreaterOrEqual(t, count, 44)
}

// Format 4 has no Place and no Until, so the test above cannot show that those are kept.
func TestEveryHubPhaseIsStored(t *testing.T) {
	t.Parallel()
	node := &base.Node{Coordinator: true}
	for _, phase := range []hubPhase{planning, called, agreed} {
		for _, at := range []place{released, held, dropped} {
			sp := &Splicer{node: node}
			s := newHubSplice(sp)
			s.Phase, s.Place, s.Step, s.Until = phase, at, letters.Call, time.Unix(1e9, 0).UTC()
			sp.splice = s
			got := codec.Stored[Record](sp.Encode()).splice(sp).(*hubSplice)
			require.Equal(t, []any{phase, at, s.Step, s.Until}, []any{got.Phase, got.Place, got.Step, got.Until})
		}
	}
}
