package record

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACutCountsOnlyWhileEveryHostHadIt(t *testing.T) {
	log := filepath.Join(t.TempDir(), "hosts.jsonl")
	kill, exit := Fault{Start: 1, End: 2, Kind: "kill"}, Exit{At: 30, Process: "hub0"}
	for _, deed := range []Deed{
		{Turn: "6s", Fault: &Fault{Start: 6, End: 9, Kind: Isolate}}, {Fault: &kill}, {Exit: &exit},
		{Turn: "6s", Fault: &Fault{Start: 7, End: 10, Kind: Isolate}}, {Turn: "12s", Fault: &Fault{Start: 12, End: 14, Kind: Isolate}},
	} {
		require.NoError(t, deed.Append(log))
	}
	text, err := os.ReadFile(log)
	require.NoError(t, err)

	var r Record
	require.NoError(t, r.Merge(bytes.NewReader(text)))
	require.Equal(t, []Fault{{Start: 7.1, End: 8.9, Kind: Isolate}, kill, {Start: 12.1, End: 13.9, Kind: Isolate}}, r.Faults)
	require.Equal(t, []Exit{exit}, r.Exits)
	require.Error(t, r.Merge(bytes.NewReader(text[:len(text)-5])), "a torn log")
}
