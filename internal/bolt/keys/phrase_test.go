package keys

import (
	"strings"
	"testing"
	"time"

	"github.com/btcsuite/btcd/address/v2"
	"github.com/btcsuite/btcd/btcutil/v2/hdkeychain"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain/consensus"
	"harborlane.example/spliced/internal/crypto/curve"
)

var abandon, _ = ParsePhrase(strings.Repeat("abandon ", 11)+"about", "")

func TestAPhraseHasBIP84sAddresses(t *testing.T) {
	for want, v := range map[string]struct {
		network *consensus.Network
		change  bool
		index   uint32
	}{
		"bc1qcr8te4kr609gcawutmrza0j4xv80jy8z306fyu": {consensus.Mainnet, false, 0},
		"bc1qnjg0jd8228aq7egyzacy8cys3knf9xvrerkf9g": {consensus.Mainnet, false, 1},
		"bc1q8c6fshw2dlwun7ekn9qwf37cu2rn755upcp6el": {consensus.Mainnet, true, 0},
		"tb1q6rz28mcfaxtmd6v789l9rrlrusdprr9pqcpvkl": {consensus.Signet, false, 0},
	} {
		key := curve.Public(abandon.Ring(v.network).Wallet(v.change, v.index))
		got, err := address.NewAddressWitnessPubKeyHash(address.Hash160(key[:]), v.network.Params)
		require.NoError(t, err)
		require.Equal(t, want, got.String())
	}
}

// These ids pin the derivations, which may never change.
func TestEachNetworkHasItsOwnKeys(t *testing.T) {
	custom, err := consensus.CustomSignet([]byte{0x51})
	require.NoError(t, err)
	spelledOut, err := consensus.CustomSignet(consensus.Signet.Challenge)
	require.NoError(t, err)
	var ids []string
	for _, network := range []*consensus.Network{consensus.Regtest, consensus.Signet, custom, consensus.Mainnet} {
		ids = append(ids, abandon.Ring(network).NodeID().String())
	}
	require.Equal(t, []string{
		"0289a1f486b2eb2acbc29225e2db5fe835ff5b6105568b4e424802e923031798aa",
		"03bb884c8880cbd076a9c1c89927f016e7a6c442cbdc0d1a72a7aa7a0afdadd35b",
		"022a48604aa2dba4d6db642d12c48754320b144daa27a20229663c1da72bf85783",
		"02e0eeb9fb0fd011a8d2e772a6e51d834f872205d4310ffc984e5cb60d18b235c6",
	}, ids)
	require.Equal(t, ids[1], abandon.Ring(spelledOut).NodeID().String())

	require.NoError(t, CheckRoot(Seed{1}, consensus.Regtest))
	require.ErrorContains(t, CheckRoot(Seed{1}, consensus.Mainnet), "only for regtest")
	require.ErrorContains(t, CheckRoot(Seed{}, consensus.Regtest), "all zeros")
}

func TestANewPhraseKnowsItsBirthday(t *testing.T) {
	now := time.Date(2031, 5, 17, 23, 59, 0, 0, time.FixedZone("west", -3600))
	made := NewPhrase(now)
	require.Len(t, strings.Fields(made.Text()), 24)
	require.NotEqual(t, made.Text(), NewPhrase(now).Text())
	read, err := ParsePhrase(strings.ToUpper(strings.ReplaceAll(made.Text(), " ", "\r\n")), "")
	require.NoError(t, err)
	require.Equal(t, made, read)
	require.Equal(t, "2031-05-18", read.Birthday().Format(time.DateOnly))

	foreign, err := ParsePhrase(strings.Repeat("zoo ", 23)+"vote", "")
	require.NoError(t, err)
	require.Zero(t, foreign.Birthday())
	require.Zero(t, abandon.Birthday())
}

func TestDescriptorsGiveTheWalletsKeys(t *testing.T) {
	require.Equal(t, "raw(deadbeef)#89f8spxm", withChecksum("raw(deadbeef)"))
	require.Equal(t, "wpkh([73c5da0a/84h/0h/0h]xpub6CatWdiZiodmUeTDp8LT5or8nmbKNcuyvz7WyksVFkKB4RHwCD3XyuvPEbvqAQY3rAPshWcMLoP2fMFMKHPJ4ZeZXYVUhLv1VMrjPC7PW6V/0/*)#afwvtk2s",
		abandon.Ring(consensus.Mainnet).PublicDescriptors(consensus.Mainnet.Params).Receive)

	for network, root := range map[*consensus.Network]Root{consensus.Signet: abandon, consensus.Regtest: Seed{1}} {
		ring := root.Ring(network)
		for private, both := range map[bool]Descriptors{false: ring.PublicDescriptors(network.Params), true: ring.PrivateDescriptors(network.Params)} {
			_, rest, _ := strings.Cut(both.Change, "]")
			text, _, found := strings.Cut(rest, "/1/*)#")
			require.True(t, found)
			key, err := hdkeychain.NewKeyFromString(text)
			require.NoError(t, err)
			require.True(t, key.IsForNet(network.Params))
			require.Equal(t, private, key.IsPrivate())
			for _, step := range []uint32{1, 7} {
				key, err = key.Derive(step)
				require.NoError(t, err)
			}
			point, err := key.ECPubKey()
			require.NoError(t, err)
			require.Equal(t, curve.Public(ring.Wallet(true, 7)), curve.Point(point.SerializeCompressed()))
		}
	}
}

func TestAPassphraseMustBeUTF8(t *testing.T) {
	_, err := ParsePhrase(abandon.Text(), "caf\xe9")
	require.ErrorContains(t, err, "UTF-8")
}
