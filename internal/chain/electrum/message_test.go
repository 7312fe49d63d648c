package electrum

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/btcsuite/btcd/blockchain"
	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/stretchr/testify/require"

	"harborlane.example/spliced/internal/chain"
	"harborlane.example/spliced/internal/chain/consensus"
)

// FuzzMessage reads a line as a message, and its result as every kind of answer.
func FuzzMessage(f *testing.F) {
	var genesis bytes.Buffer
	require.NoError(f, consensus.Regtest.GenesisBlock.Header.Serialize(&genesis))
	tx := spend(wire.OutPoint{}, 0, 1)
	id := tx.TxHash()
	for _, line := range []string{
		fmt.Sprintf(`{"method":%q,"params":[{"height":1,"hex":"%x"}]}`, subscribeHeaders, genesis.Bytes()),
		fmt.Sprintf(`{"method":%q,"params":["%v",null]}`, subscribeScript, id),
		fmt.Sprintf(`{"id":1,"result":{"hex":"%x"}}`, genesis.Bytes()),
		fmt.Sprintf(`{"id":1,"result":{"headers":["%x"]}}`, genesis.Bytes()),
		fmt.Sprintf(`{"id":1,"result":[{"tx_hash":"%v","height":-1,"fee":200}]}`, id),
		fmt.Sprintf(`{"id":1,"result":{"merkle":["%v"],"pos":1}}`, id),
		fmt.Sprintf(`{"id":1,"result":"%x"}`, chain.EncodeTx(tx)),
		`{"id":1,"error":{"code":2,"message":"history too large"}}`,
		`{"id":null,"error":"busy"}`,
	} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		m, err := parseMessage(line)
		if err != nil {
			return
		}
		if m.refusal != nil {
			require.Less(t, len(m.refusal.Error()), 11*maxReason)
			require.NotContains(t, m.refusal.Error(), "\n")
		}
		var run headerRun
		if json.Unmarshal(m.result, &run) == nil {
			if h, err := newHeaders(consensus.Regtest, 0, run.bytes()); err == nil {
				require.Equal(t, h.tip().Hash, h.at(h.Height()).BlockHash())
			}
		}
		var p proof
		if json.Unmarshal(m.result, &p) == nil {
			require.Error(t, p.check(id, chainhash.Hash{1}))
		}
		var raw chain.Hex
		if json.Unmarshal(m.result, &raw) == nil {
			if got, err := decodeTx(id, raw, nil); err == nil && checkWitnesses(got, func(wire.OutPoint) *wire.TxOut { return output(0) }) == nil {
				require.Equal(t, tx.WitnessHash(), got.WitnessHash())
			}
		}
		var entries list[entry]
		_ = json.Unmarshal(m.result, &entries)
		require.LessOrEqual(t, len(entries), maxCommas+1)
	})
}

func TestMerkleProofs(t *testing.T) {
	a, b, c := chainhash.Hash{1}, chainhash.Hash{2}, chainhash.Hash{3}
	ab, cc := blockchain.HashMerkleBranches(&a, &b), blockchain.HashMerkleBranches(&c, &c)
	root := blockchain.HashMerkleBranches(&ab, &cc)
	require.NoError(t, proof{list[txID]{{a}, {cc}}, 1}.check(b, root))
	require.NoError(t, proof{list[txID]{{c}, {ab}}, 2}.check(c, root))
	require.ErrorContains(t, proof{list[txID]{{a}, {cc}}, 0}.check(b, root), "does not lead")
	require.ErrorContains(t, proof{list[txID]{{a}, {cc}}, 5}.check(b, root), "impossible")
	require.ErrorContains(t, proof{list[txID]{{c}, {ab}}, 3}.check(c, root), "past the end")

	// Here ab stands for the coinbase, and cc for a transaction of 64 bytes.
	below := proof{list[txID]{{c}, {ab}}, 2}
	require.ErrorContains(t, coinbaseProof{ID: txID{ab}, Branch: list[txID]{{cc}}}.checkDepth(below, root), "differ in length")
	require.ErrorContains(t, coinbaseProof{ID: txID{ab}, Branch: list[txID]{{ab}, {cc}}}.checkDepth(below, root), "does not lead")
}

func TestABadAnswerEndsTheConnection(t *testing.T) {
	for reason, sent := range map[string]string{
		"sends more":        strings.Repeat("7", maxLine+1),
		"malformed message": "hello\n",
		"was not asked":     `{"id":2,"result":[]}` + "\n",
		"a phone can hold":  `{"id":1,"result":[{}` + strings.Repeat(",{}", maxCommas+1) + "]}\n",
		"64 digits":         `{"id":1,"result":[{"tx_hash":"ab"}]}` + "\n",
		"timeout":           `{"id":1,`,
	} {
		synctest.Test(t, func(t *testing.T) {
			ours, theirs := net.Pipe()
			c := newConn(t.Context(), ours, ours)
			go func() { c.end(c.read(func(message) {})) }()
			go func() {
				_, _ = theirs.Read(make([]byte, 1000))
				_, _ = io.WriteString(theirs, sent)
			}()
			_, err := c.readLists("get_history", []scriptHash{{}})
			require.ErrorContains(t, err, reason)
			require.Error(t, c.ctx.Err())
		})
	}
}

func TestTLSNeedsAnAuthorityOrTheFingerprint(t *testing.T) {
	selfSigned := httptest.NewTLSServer(nil)
	defer selfSigned.Close()
	greet := func(suffix string) error {
		s, err := ParseServer(fmt.Sprint("ssl://", selfSigned.Listener.Addr(), suffix))
		require.NoError(t, err)
		socket, err := dialTCP(t.Context(), s.Addr)
		require.NoError(t, err)
		defer socket.Close()
		_, err = io.WriteString(s.secure(socket), "\n")
		return err
	}
	require.NoError(t, greet(fmt.Sprintf("#%x", sha256.Sum256(selfSigned.Certificate().Raw))))
	require.ErrorContains(t, greet(fmt.Sprintf("#%x", sha256.Sum256(nil))), "another fingerprint")
	require.ErrorContains(t, greet(""), "certificate")

	for _, bad := range []string{"", "host:1", "https://host:1", "ssl://host", "ssl://host:0", "ssl://:1", "ssl://u@host:1", "ssl://host:1/x", "ssl://host:1#ab"} {
		_, err := ParseServer(bad)
		require.Error(t, err, bad)
	}
}
