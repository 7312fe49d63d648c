package lnwire

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/crypto/curve"
	"harborlane.example/spliced/internal/lab/sharedtest"
)

func TestQueryVectors(t *testing.T) {
	var vectors []struct {
		Hex string
		Msg json.RawMessage
	}
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/network/bolt07/extended-queries.json"), &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		data, err := hex.DecodeString(vector.Hex)
		require.NoError(t, err)
		message, err := Decode(data)
		if strings.Contains(string(vector.Msg), "ZLIB") {
			require.ErrorContains(t, err, "encoding 1 is not allowed")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, data, Encode(nil, message))

		var want struct {
			FirstBlockNum, NumberOfBlocks uint32
			ShortChannelIds               struct{ Array []string }
			Timestamps                    struct {
				Timestamps []struct{ Timestamp1, Timestamp2 uint32 }
			}
		}
		require.NoError(t, json.Unmarshal(vector.Msg, &want))
		switch m := message.(type) {
		case *QueryChannelRange:
			require.Equal(t, [2]uint32{want.FirstBlockNum, want.NumberOfBlocks}, [2]uint32{m.FirstBlock, m.Blocks})
		case *ReplyChannelRange:
			require.Equal(t, [2]uint32{want.FirstBlockNum, want.NumberOfBlocks}, [2]uint32{m.FirstBlock, m.Blocks})
			require.Equal(t, fmt.Sprint(want.ShortChannelIds.Array), fmt.Sprint(m.ShortIDs))
			require.Len(t, m.Timestamps, len(want.Timestamps.Timestamps))
			for i, pair := range want.Timestamps.Timestamps {
				require.Equal(t, [2]uint32{pair.Timestamp1, pair.Timestamp2}, m.Timestamps[i])
			}
		case *QueryShortChannelIDs:
			require.Equal(t, fmt.Sprint(want.ShortChannelIds.Array), fmt.Sprint(m.ShortIDs))
		default:
			t.Fatalf("unexpected %v", message.Type())
		}
	}
}

func TestBadAliasVectors(t *testing.T) {
	var vectors []struct{ Name, Alias, Announcement string }
	require.NoError(t, json.Unmarshal(sharedtest.Read(t, "vectors/network/bolt07/bad-node-aliases.json"), &vectors))
	require.NotEmpty(t, vectors)
	for _, vector := range vectors {
		data, err := hex.DecodeString(vector.Announcement)
		require.NoError(t, err)
		message, err := Decode(data)
		require.NoError(t, err)
		m := message.(*NodeAnnouncement)
		require.True(t, curve.Verify(m.Node, m.SigHash(), m.Signature), vector.Name)
		require.False(t, m.Alias.Valid(), vector.Name)
		_, err = NewNodeAlias(vector.Alias)
		require.Error(t, err, vector.Name)
	}
	alias, err := NewNodeAlias("⚡ hub")
	require.NoError(t, err)
	require.Equal(t, "⚡ hub", alias.String())
}

func TestNodeAddressesAreSortedByTypeWithOneName(t *testing.T) {
	onion := strings.Repeat("a", 56) + ".onion:9735"
	encoded, err := NewNodeAddresses([]string{"a.example:1", onion, "[2001:db8::1]:2", "b.example:3", "192.0.2.1:4"})
	require.NoError(t, err)
	require.Equal(t, []string{"192.0.2.1:4", "[2001:db8::1]:2", onion, "a.example:1"}, encoded.Strings())
	for _, bad := range []string{"a.example", "a.example:0", ":1", "short.onion:1", "é.example:1"} {
		_, err := NewNodeAddresses([]string{bad})
		require.Error(t, err, bad)
	}
}

func FuzzNodeAddresses(f *testing.F) {
	f.Add([]byte{1, 192, 0, 2, 1, 0, 9, 5, 1, 'a', 0, 1, 2, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, address := range NodeAddresses(data).Strings() {
			require.False(t, strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' }), address)
		}
	})
}
